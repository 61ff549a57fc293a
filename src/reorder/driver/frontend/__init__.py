"""The user's thread: orders launches, batches them, waits for them and rolls back after a failure."""

"""Ships a user's function to executors, classifies it, and restores the state that it changes."""

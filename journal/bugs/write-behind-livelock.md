# A task and write-behind cancelled each other forever

- **Found by:** fault histories
- **Symptom:** `spilling_task_livelocks_with_write_behind`.
- **Cause:** Each attempt started a write, cancelled it for the space of its output, and then waited for it.
- **Fix:** Such a cancellation pauses write-behind for 5 s.
- **Failed attempts:** None.
- **Cost:** During the pause, a task starts without the memory that it would have waited for.
- **Test:** `test_write_that_an_allocation_cancels_is_not_restarted`.

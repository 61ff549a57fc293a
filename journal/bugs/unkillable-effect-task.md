# A task on a stalled mount blocked Ctrl-C and all later writers

- **Found by:** fault histories.
- **Symptom:** See `task_on_stalled_mount_blocks_interrupt_and_all_writes`.
- **Cause:** `StopEffects` waited without a timeout for the exit of a killed executor.
- **Fix:** It waits 5 s after the kill.
- **Failed attempts:** None.
- **Cost:** The system call in progress can still complete later.
- **Test:** `test_cancellation_returns_if_a_killed_executor_does_not_exit`.

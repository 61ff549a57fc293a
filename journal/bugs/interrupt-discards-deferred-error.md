# Ctrl-C in `sync()` discarded a deferred error

- **Found by:** the third test of the driver's fixes.
- **Symptom:** A launch with effects failed while a node was paused. After Ctrl-C in `sync()`, later launches were undone and the next `sync()` succeeded.
- **Cause:** `roll_back` waited for the squashed tasks after it had applied the rollback, so the error was only the cause of the interrupt.
- **Fix:** It waits first, while the failure is still pending.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_interrupted_wait_for_effects_leaves_the_error_to_the_next_sync_point`.

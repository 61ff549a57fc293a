# Ctrl-C during task output discarded a deferred error

- **Found by:** core test.
- **Symptom:** `sync()` was interrupted while it wrote earlier output to a slow `stdout`. The rollback stayed, and the next `sync()`
  returned (`interrupt_during_task_output_discards_deferred_error`).
- **Cause:** `roll_back` shows the output after it has acknowledged the failure. Any exception from there on replaced the error. In the same
  interval, an interrupted `cancel()` claimed to have cancelled nothing.
- **Fix:** The atomic steps of the rollback store the error in `ErrorDelivery`, and the next operation raises it unless the wait has.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_interrupted_rollback.py`.

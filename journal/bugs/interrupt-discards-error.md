# Ctrl-C during task output discarded a deferred error

- **Found by:** core test.
- **Symptom:** `sync()` was interrupted while it wrote earlier output to a slow `stdout`. The rollback stayed, and the next `sync()`
  returned (`interrupt_during_task_output_discards_deferred_error`).
- **Cause:** `roll_back` shows the output after it has acknowledged the failure. Any exception from there on replaced the error. In the same
  interval, an interrupted `cancel()` claimed to have cancelled nothing.
- **Fix:** The atomic steps of the rollback store the error in `ErrorDelivery`, and the next operation raises it unless the wait has.
- **Failed attempts:** None.
- **Cost:** None measured. The error is also the `__cause__` of the `KeyboardInterrupt`, and its fault is listed from then on.
- **Simulator:** With the fix, 20 of about 27,000 seeds failed. The checker had accepted that `KeyboardInterrupt` as the report of the error,
  which is this bug, and so took the real report for a second one. It now requires the next operation to raise that same error, once.
- **Audit:** Its checker had the same mistake, which one history of `fused_interrupts` exposed under load. It now requires the error too.
- **Test:** `tests/integration/test_interrupted_rollback.py`, and simulator seeds 1851, 8286 and 18447.

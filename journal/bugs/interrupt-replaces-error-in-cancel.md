# An interrupt of `cancel()` replaced the error of a rollback

- **Found by:** the whole-system simulation (`replayed_effects`, seed 45).
- **Symptom:** `cancel()` rolled back a launch with a pending `ClusterError`, and then raised a `KeyboardInterrupt`
  without that error as its `__cause__`. The next operation raised the error as if a library had suppressed it.
- **Cause:** After any `ClusterError`, `Waiter.wait_for_cancellation` waited for the I/O thread to learn whether the
  cancellation had taken effect. That wait is outside `roll_back`, which chains an interrupt to the error and keeps
  the error pending.
- **Fix:** The wait is skipped after a rollback, which leaves no launch to cancel.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_interrupt_after_a_rollback_in_cancel_has_the_error_as_its_cause` interrupts each wait in turn.

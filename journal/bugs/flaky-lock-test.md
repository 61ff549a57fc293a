# The test of interrupted locks ended early

- **Found by:** a whole run of the tests on a loaded host.
- **Symptom:** `test_interrupt_leaves_no_lock_acquired` reached 1 interrupt point instead of over 10.
- **Cause:** It injected its interrupt into the callback of an unrelated `WeakSet`, which a garbage collection had called. Python ignores that exception.
- **Fix:** The test disables the collector during the injection.
- **Failed attempts:** None.
- **Cost:** None.

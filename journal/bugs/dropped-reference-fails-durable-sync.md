# A dropped variable in a reference cycle failed a durable sync

- **Found by:** one of two full test runs on Python 3.15, in which no collection happened to run in time.
- **Symptom:** `sync(durable=True)` raised for an opened variable that did not fit, and advised dropping it, although the program had.
- **Cause:** A reference cycle still held the variable.
- **Fix:** Before it refuses, the call runs a collection and tries again, as admission does.
- **Failed attempts:** None.
- **Cost:** One collection and a second durable commit, only where the call would have raised.
- **Test:** `test_dropped_variable_in_a_reference_cycle_does_not_fail_a_durable_sync`.

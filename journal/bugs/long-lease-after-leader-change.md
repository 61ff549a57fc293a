# An extended lease outlived a leader change

- **Found by:** earlier records.
- **Symptom:** A task of an evicted node overwrote the file of a later, committed launch (`long_lease_outlives_leader_change`).
- **Cause:** Under overload a leader granted up to five times `failure_timeout`, and its successor assumed one.
- **Fix:** A leader grants longer leases only after `Record.has_long_leases` has committed. Its successors then assume the
  longest.
- **Failed attempts:** None.
- **Cost:** In a cluster that has been overloaded once, launches with effects can wait five times as long after a leader change.
- **Test:** `test_new_leader_waits_for_a_lease_that_overload_has_extended`.

# An aborted `find_failures` reports a rollback of committed launches

- **Found by:** the simulator, in seeds 325 and 937 of `unhealthy_hosts_with_crashes` at e97836ed: "the rollback to (1, []) is to none of the
  states [(7, [])]". Release 0.4 has the same code. The later changes to epochs only made a recovery time out during this call.
- **Symptom:** If a `NodeLostError` or a cancellation ended `Fault.find_failures()`, its note said "Arrays are as they were before launch N", where N was
  the launch that had failed earlier, although later launches had committed. `launch_count` fell to N - 1, so launch indices were used twice.
  The arrays kept their values, but a program that believed the note could apply an update twice.
- **Cause:** The entry of the query had the `Origin` of the failed launch. `roll_back` takes the arrays from `Failure.table`, which was right, but the
  rollback point from `entry.origin.launch_index`. That index also selects the threads and deferred blocks that receive the error, and the entries
  that the cancellation of a block squashes.
- **Fix:** The entry has an origin of its own, with the next launch index and the line of the call. Its stages keep the origin of the failed launch, so the
  faults of tiles still name that launch. The checker is unchanged.
- **Cost:** None.
- **Test:** `tests/simulation/test_failure_search.py` aborts a search by a node loss and by a cancellation, in both modes.

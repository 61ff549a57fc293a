# An interrupted write failed in its replay

- **Found by:** the test of request histories (`interrupted_write_is_replayed_after_node_loss`).
- **Symptom:** After a node crash and Ctrl-C at the end of `to_zarr` or `to_netcdf`, a later line raised `NodeLostError` and rolled back later launches.
- **Cause:** The writer removed its staging directory while its launch was confirmed but not committed, so the replay could not write.
- **Fix:** An interrupted writer with such a launch first waits for its commit or for a failure. At first that covered only
  `collect_results`, and one Ctrl-C in `WriteBarrier.commit_launches` still rolled back (`single_interrupt_in_commit_rolls_back`: 14 of
  23,000 random interrupts), as did any error after the tasks. `collect_results` now returns only once the launch has committed.
- **A second Ctrl-C** ends that wait, since it must be possible to interrupt an outage. The writer then keeps its staging directory, and a thread
  removes it after the commit. If the process exits first, the next write to the target does. Tasks cannot ignore a missing staging directory
  instead: a node without the shared file system would then silently omit its chunks. The staging of object stores was not changed or tested for this.
- **Failed attempts:** Seven attempts to force the single interrupt passed. The last showed why: a restricted replay omits the launch,
  whose outputs are dead, so only a full one fails.
- **Cost:** Ctrl-C between the last task and the commit waits for the commit, and after a node loss for the replay. The final `fsync` of a
  NetCDF file no longer overlaps the commit.
- **Test:** `tests/integration/test_interrupted_writes.py` and `tests/known_issues/test_repeated_interrupts.py`.

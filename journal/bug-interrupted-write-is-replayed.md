# An interrupted write failed in its replay

- **Found by:** the tester of request histories (`interrupted_write_is_replayed_after_node_loss`).
- **Symptom:** After a node crash and Ctrl-C at the end of `to_zarr` or `to_netcdf`, a later line raised `NodeLostError` and rolled back later launches.
- **Cause:** The writer removed its staging directory while its launch was confirmed but not committed, so the replay could not write.
- **Fix:** An interrupted writer with such a launch first waits for its commit or for a failure.
- **Open:** A second Ctrl-C ends that wait, since it must be possible to interrupt an outage. Tasks cannot ignore a missing staging directory
  instead: a node without the shared file system would then silently omit its chunks.
  One Ctrl-C in `WriteBarrier.commit_launches` has the same effect (`single_interrupt_in_commit_rolls_back`, from the test of this fix:
  14 of 23,000 random interrupts). Six attempts to force that interleaving all passed, so its cause is
  unconfirmed, it has no expected failure, and no fix was attempted.
- **Failed attempts:** None.
- **Cost:** Ctrl-C between the last task and the commit waits for the commit, and after a node loss for the replay.
- **Test:** `tests/integration/test_interrupted_writes.py`.

# Each new epoch restarted a write

- **Found by:** Tests of batch clusters with short wall times, and of scratch with joining nodes.
- **Symptom:** `to_zarr`, `to_netcdf` and checkpoints read and wrote their finished chunks again after each drain, so a write that outlasted two replacements of the jobs raised
  `ClusterError`. A random function into scratch raised `ScratchConflictError` at the fourth join. One with side effects repeated them after a drain.
- **Cause:** Finished work was a block on a node. A writer's input is released once it is written, and the record of its task did not move with its shard.
- **Fix:** The driver [keeps the reports of written blocks](../decisions/finished-writes.md), and the next dispatch skips them.
- **Failed attempts:** None.
- **Cost:** An epoch during a write waits up to 0.4 s for the running writers, and for the listing of every member. `Dispatch`, `BlockListing` and `Stage` have one more field each.
- **Test:** `tests/simulation/test_finished_writes.py`, `tests/integration/test_finished_writes.py`.

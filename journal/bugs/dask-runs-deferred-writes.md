# Dask ran deferred writes as its own tasks

- **Found by:** public reports, connector leads.
- **Symptom:** Writes to one file conflicted. On a worker they skipped the checks and made live arrays unreadable, or raised
  `TypeError` (`dask_compute_of_deferred_writes_discards_some`, `deferred_write_on_dask_worker_is_not_checked`,
  `deferred_write_on_dask_worker_destroys_live_arrays`).
- **Cause:** `__dask_postcompute__` performed the write, and Dask runs that function as a task.
- **Fix:** `dask.compute`, `dask.persist` and the same methods of a `distributed.Client` perform the writes in the client, in
  order. In any other graph they are serialized by a lock, and raise in another process.
- **Failed attempts:** None.
- **Cost:** Deferred writes do not overlap, and `Client.compute` returns only after the write.
- **Test:** `tests/integration/test_deferred_writes.py`: the tests of `dask.compute` and of a copy;
  `tests/optional_packages/test_distributed_writes.py`.

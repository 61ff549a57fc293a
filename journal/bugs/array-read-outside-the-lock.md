# Calls read an array outside the lock

- **Found by:** core test; client leads
- **Symptom:** `publish` beside a write in another thread committed a freed version, after which no client could connect
  (`publish_during_write_in_other_thread_corrupts_catalog`, `publish_of_dataset_during_write_corrupts_catalog`). Reads
  and file writes raised, stopped the driver or mixed versions (`read_during_write_in_other_thread_raises`,
  `file_write_during_update_in_other_thread_stops_driver`, `streamed_write_mixes_versions_of_array`).
- **Cause:** `get_expression()` was called before the launch or the read took the lock, and nothing checked the versions
  of a binding.
- **Fix:** `Array` holds the lock for a whole NumPy function, read or assignment, as do `publish` and the writers. Reads
  in slabs use a snapshot. An entry that binds a dead version fails instead of retiring. A catalog that already has such
  a binding opens without it, with a warning, and the next cut removes it.
- **Failed attempts:** Dask operands were computed under the lock (`dask_operand_that_reads_array_deadlocks`).
- **Cost:** NumPy functions that only make a view wait for the lock too. A write through the client makes one more
  launch.
- **Test:** `tests/integration/test_threads.py`; `test_binding_of_a_removed_version_is_dropped` in
  `tests/unit/test_descriptions.py`.

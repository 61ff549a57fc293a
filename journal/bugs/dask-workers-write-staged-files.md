# Dask's worker processes wrote to staged files unobserved

- **Found by:** connector leads.
- **Symptom:** A region write erased another program's update, or the rest of a chunk. A NetCDF write of Dask and `reorder`
  variables failed, or its file became unreadable at exit (`dask_worker_write_erases_concurrent_update`,
  `dask_worker_write_to_memory_store_erases_rest_of_chunk`, `netcdf_write_of_dask_and_reorder_variables_fails`,
  `netcdf_stale_handle_destroys_published_file`).
- **Cause:** A worker's copy of the staged store recorded its reads where validation never looked. xarray closed a NetCDF file for
  the workers, and the client reopened it for good.
- **Fix:** Workers assign only to Zarr arrays that the write creates in a new or replaced store or group that they can reach. All
  other blocks return to the client, from one computation. With `safe_chunks=False`, assignments take a lock.
- **Failed attempts:** Computing batches of blocks repeated shared tasks, so the variables of a stochastic run disagreed.
  The client took a block's region from its computed shape, so a block of another shape than declared left gaps
  (`dask_block_of_wrong_shape_is_written`, found by the test of the later fixes). It now raises.
- **Cost:** Those writes are limited by the client's bandwidth.
- **Test:** `tests/integration/test_deferred_writes.py`: `test_blocks_of_worker_processes_keep_the_rest_of_a_chunk`;
  `tests/optional_packages/test_distributed_writes.py`.

The test of the file fixes found the failed attempt (`dask_write_computes_shared_task_per_variable`).

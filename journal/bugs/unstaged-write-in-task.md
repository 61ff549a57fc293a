# A failed `to_netcdf` inside a task emptied the old file

**Found by.** A program that rewrites files in `dask.delayed` calls.

**Symptom.** A write that raised left an empty file, and 1000.0 was stored as -310.72 without an error. `ro.map` did the same.

**Cause.** Only the client installed the staged writers.

**Fix.** An executor wraps xarray's writers and `rio.to_raster` when their modules are imported. The first call installs the client's patches.
A call that loses a conflict is repeated after a random delay.

**Failed attempts.** Without the repetition, tasks that write different groups of one Zarr store raised `FileExistsError`, because each rewrites the root's metadata.
The first version also replaced the executor after most writes, since the staging directories looked like files that a library had cached: 400 small files took 80 s.

**Limits.** A task cannot keep the values of the client's arrays that read the old file. They raise `SourceChangedError`, as after another program's write.

**Cost.** 0.5 s of imports in each executor that writes, and a staging directory and `fsync` for each write. On a loaded host with 4 executors, 400 small NetCDF files take 4.3 s instead of 2.9 s,
200 regions of one store 7.5 s instead of 2.5 s, and 40 variables that are added to one group 10.6 s instead of 1.2 s.

**Test.** `test_failed_write_in_a_task_leaves_the_old_files`, `test_tasks_write_regions_and_groups_of_one_store`, `test_failed_raster_write_in_a_task_leaves_the_old_file`.

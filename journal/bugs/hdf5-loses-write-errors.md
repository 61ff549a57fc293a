# HDF5 lost write errors, or crashed after them

- **Found by:** connector leads.
- **Symptom:** On a full disk the h5netcdf engine published a file with a hole, and the default engine crashed the client
  (`netcdf_full_disk_publishes_damaged_file`, `netcdf_full_disk_crashes_client`).
- **Cause:** HDF5 flushes when h5py deallocates a handle, where an error is only printed and leaves the library inconsistent.
- **Fix:** h5py writes through `GuardedFile`, which hides errors from HDF5 and raises the first one after the file is closed.
- **Failed attempts:** None.
- **Cost:** Each write of HDF5 calls into Python, and a failed write is reported only at its end.
- **Test:** `tests/integration/test_write_failures.py`: `test_write_error_below_hdf5_is_raised`.

The test of the file fixes found that the guarded file could not be pickled beside a Dask client (`h5netcdf_write_fails_with_dask_client`), which is fixed.

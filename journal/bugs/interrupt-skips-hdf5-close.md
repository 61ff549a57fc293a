# Ctrl-C in h5netcdf's `close` crashed the client

- **Found by:** the test of the file fixes.
- **Symptom:** A segmentation fault after one Ctrl-C in `to_netcdf(engine="h5netcdf")` (`interrupt_in_to_netcdf_crashes_client`). 0.3.0 had none.
- **Cause:** The interrupt skipped h5py's `close`. `GuardedFile` was closed, and a destructor later made HDF5 flush to it.
- **Fix:** After an exception, `GuardedFile` first closes the HDF5 file that uses it, and defers the exceptions of signal handlers meanwhile.
- **Failed attempts:** None.
- **Cost:** The destructors of xarray and h5netcdf may print an ignored exception about the closed file.
- **Test:** `tests/integration/test_netcdf_interrupts.py`: `test_interrupted_write_keeps_the_old_file_and_can_be_retried`.

# Ctrl-C inside a write of HDF5 published a damaged file

- **Found by:** a lead of the client test, where one Ctrl-C in `to_netcdf` arrived as an `AttributeError`.
- **Symptom:** `to_netcdf` could ignore the interrupt and replace the old file with wrong values, or crash the client.
- **Cause:** The fix of [lost write errors](hdf5-loses-write-errors.md) made HDF5 call Python methods, in which signal handlers run.
  `GuardedFile` hid only `OSError` from HDF5.
- **Fix:** While the main thread has a `GuardedFile` open, each Python signal handler is wrapped. It runs at once. If it raises inside
  one of those methods, the exception is raised when the file is closed, before the publication.
- **Failed attempts:** None. Catching `BaseException` would miss a handler that runs at the entry of the method.
- **Cost:** Such an interrupt takes effect only after the client has written its part of the staged file.
- **Test:** `tests/integration/test_netcdf_interrupts.py`.

# Ctrl-C during to_netcdf blocked every later NetCDF access

- **Found by:** third client test.
- **Symptom:** After one interrupt in 20 to 70, that call or the next one hung
  (`interrupt_of_netcdf_write_deadlocks_later_files`). Plain xarray does the same.
- **Cause:** A signal that arrives during an assignment to a NetCDF variable is handled at the entry of the Python
  `__exit__` of xarray's lock, so the process-wide HDF5 lock stays acquired.
- **Fix:** While a client is connected, `with` on xarray's locks records each acquisition and releases without executing
  bytecode, and the file manager enters the lock without a generator. This covers reads too.
- **Failed attempts:** The first version did not know the reentrant locks of xarray 2026.12, which are Python objects.
  A writer in another thread was rejected, since Ctrl-C could not cancel its launches.
- **Cost:** None measured. The finalizer of an unclosed file still calls `acquire` and `release`, which are not patched.
- **Test:** `tests/unit/test_xarray_locks.py`.

# `to_netcdf` reset native signal handlers and their flags

- **Found by:** the test of the file fixes.
- **Symptom:** After a write, `faulthandler.register` had no effect, and asyncio's signals made C calls fail with `EINTR`
  (`to_netcdf_removes_native_signal_handlers`).
- **Cause:** The fix of [interrupts inside HDF5](interrupt-inside-hdf5-write.md) called `signal.signal`, which overwrites the whole `sigaction`.
- **Fix:** `GuardedFile` saves the `sigaction` before each such call, and restores it directly afterwards.
- **Failed attempts:** None.
- **Cost:** A signal between those two system calls reaches only the Python handler.
- **Test:** `tests/integration/test_netcdf_interrupts.py`: `test_guarded_file_preserves_native_signal_handlers`.

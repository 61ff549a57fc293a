# Ctrl-C during the import of h5py broke all later writes

- **Found by:** connector test.
- **Symptom:** Each later large `to_netcdf` raised `KeyError` (`interrupt_of_first_netcdf_write_breaks_later_writes`).
- **Cause:** The first write imported h5py in the main thread, and its extension modules cannot be initialized twice.
- **Fix:** The client imports the libraries of NetCDF writes in a thread.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_write_failures.py`: `test_write_can_be_repeated_after_an_interrupted_import`.

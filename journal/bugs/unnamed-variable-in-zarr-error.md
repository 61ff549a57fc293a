# An error of `to_zarr` said "variable None"

- **Found by:** the test of the stores (`zarr_overflow_names_variable_none`).
- **Symptom:** A value that overflows its packing raised an error that did not say which encoding to change. Also in 0.3.0.
- **Cause:** xarray's Zarr store encodes each variable without its name.
- **Fix:** The store's `encode` records the names, and the checked encoder looks a missing one up.
- **Cost:** One dictionary per write.
- **Test:** `tests/integration/test_storage_error_names.py`.

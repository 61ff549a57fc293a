# A file with a filter of hdf5plugin counted as corrupt

- **Found by:** the test of the stores (`hdf5plugin_file_counts_as_corrupt`).
- **Symptom:** With `engine="h5netcdf"` and `chunks=`, an intact file raised `CorruptSourceError`.
- **Cause:** Importing hdf5plugin registers its filters, and executors did not import it.
- **Fix:** After a failed read, an executor imports it if it is installed, and reads once more.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/optional_packages/test_hdf5_plugins.py`, which needs that package.

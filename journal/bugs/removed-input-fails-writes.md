# A removed input failed unrelated writes

- **Found by:** the test of the stores (`removed_input_fails_unrelated_writes`).
- **Symptom:** `to_netcdf` of NumPy data raised `FileNotFoundError` for a download that a live array had opened through fsspec.
- **Cause:** A write unpickles the source of each live array, and fsspec opens its file then.
- **Fix:** Such an array is already unreadable, so the write skips it.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_removed_file_of_fsspec_does_not_fail_another_write`

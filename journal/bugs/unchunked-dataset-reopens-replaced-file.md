# A dataset without chunks read the file that had replaced its own

- **Found by:** third client test (`unchunked_dataset_changes_after_overwrite`).
- **Symptom:** After `(ds - 273).to_netcdf(path)` and `ds.close()`, the lazy variables of `ds` had the new values.
- **Cause:** xarray alone refuses to replace an open file. A staged write succeeds, and xarray's file manager reopens the path without a check.
- **Fix:** After a write with `mode="w"`, the managers that had opened the old file raise `SourceChangedError` instead of reopening it.
  An open handle still gives the old values. Updates and the changes of other programs are seen on reopening, as in xarray.
- **Failed attempts:** None. Checking the fingerprint at each reopening was rejected, because it refuses a dataset after `mode="a"`.
- **Cost:** None.
- **Test:** `tests/integration/test_file_updates.py`

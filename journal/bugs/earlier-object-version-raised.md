# An earlier version of a NetCDF object raised `SourceChangedError`

- **Found by:** test against outside rules
- **Symptom:** Every chunked read of a file that was opened with `version_id=` raised.
- **Cause:** The pickle of a file of s3fs omits the version, and so did the comparison.
- **Fix:** Unless the version is the current one, tasks get the file by its path with `?versionId=`.
- **Failed attempts:** None. Passing `version_id` as an option was rejected: a stored description drops options, and would read the current version.
- **Cost:** One request per opening through a file system with `version_aware=True`.
- **Test:** `tests/integration/stores/test_later_chunking.py`: `test_earlier_version_of_a_netcdf_object_is_read`.

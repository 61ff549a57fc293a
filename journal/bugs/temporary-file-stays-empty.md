# An open temporary file missed the write to its name

- **Found by:** the fourth connector test (`named_temporary_file_stays_empty`).
- **Symptom:** After `ds.to_netcdf(file.name)`, `file.read()` of a `NamedTemporaryFile` returned no bytes, so an upload stored an empty object.
- **Cause:** Publication renames a new inode over the path. xarray alone writes in place.
- **Fix:** After the rename, each writable descriptor of the client on the old file is reopened with `dup2`, if the file was empty or the descriptor has `O_NOFOLLOW`, as those of
  `tempfile` do. Other handles keep the old file, because an open dataset must keep its values. For that reason, and for atomicity, the file is not written in place.
- **Failed attempts:** None.
- **Cost:** A replacement lists the descriptors of the client. A lock on a reopened descriptor is released. A descriptor of another process keeps the old file.
- **Test:** `tests/integration/test_temporary_files.py`

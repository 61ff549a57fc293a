# A file that was renamed into place just after the opening passed as unchanged

**Found by:** CI

**Symptom:** `test_variable_has_its_opened_values_or_raises[netcdf4-rename-before_chunking]` failed once: the variable had the new
file's numbers with the old file's packing.

**Cause:** A file with another inode and the same size and mtime counts as a host's own copy if its ctime precedes the opening. The
opening was timed with the precise clock, but ctimes come from the coarse clock, which lags by up to a tick. The same comparison was
wrong for file systems with whole seconds, and for a file server with a late clock.

**Fix:** The opening is timed with the coarse clock, before the file's status is read. A ctime of whole seconds gets a second of
tolerance. On a file server the ctime must equal the opened one.

**Failed attempts:** None. Waiting for the next tick was rejected: `open_mfdataset` waits only once, after all its files.

**Cost:** A host's copy that is made in the very tick of the opening raises `SourceChangedError`.

**Test:** the `test_renaming_*` tests in `tests/integration/test_server_clocks.py`, which force the lag.

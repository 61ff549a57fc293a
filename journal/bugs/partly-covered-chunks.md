# A chunk that arrived with its directory passed as unchanged

**Found by:** connector test; connector leads

**Symptom:** One of three region writes to a template was lost (`zarr_concurrent_region_writes_lose_an_update`). A conflict that a task saw first had the wrong type (`partial_chunk_conflict_raises_source_changed_error`).

**Cause:** Renaming a directory leaves the ctime of its files, and a later new entry hides the directory's own move.

**Fix:** Publication touches the files of a new directory, which also protects readers. A writer compares inode, size and ctime of each partly covered file for equality. It does so too when a task raises `SourceChangedError`.

**Failed attempts:** None.

**Cost:** One `utime` per file of a new chunk directory.

**Test:** `tests/integration/test_concurrent_writers.py`

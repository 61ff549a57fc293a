# A dataset without chunks missed an update of its Icechunk session

- **Found by:** connector test
- **Symptom:** `.chunk()` gave the old values after the program's own write.
- **Cause:** The source is named after its snapshot, which matches no write. With Icechunk 1 and uncommitted changes, `.chunk()` instead loaded the variable through xarray's cache.
- **Fix:** An opening keeps the name by which a write knows its array. A variable is loaded through a selection, which has a cache of its own.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_reopened_files.py`: `test_dataset_without_chunks_sees_an_update_of_its_icechunk_session`.

# A directory bucket refused every new store

- **Found by:** a test against the documented rules of S3.
- **Symptom:** `to_zarr` raised `FileExistsError` after its tasks.
- **Cause:** A listing with a delimiter shows the prefixes of incomplete uploads, which were taken for another writer's data.
- **Fix:** Entries of a prefix without Zarr metadata are confirmed by a listing without a delimiter.
- **Failed attempts:** None.
- **Cost:** One request, only if such entries exist.
- **Test:** `test_prefix_of_an_incomplete_upload_is_no_entry`.

# A store that is opened again through a cache mixes two versions (open)

- **Found by:** the work on the versions of remote sources.
- **Symptom:** After another program has replaced a store, a new opening through `simplecache::` or `filecache::` has the old values of
  the cached chunks, and the new values of the others. zarr-python alone does the same.
- **Cause:** By default, fsspec returns a cached file without comparing it with its source.
- **Fix:** None. Clear the cache on each node.
- **Failed attempts:** None was made.
- **Cost:** None.
- **Test:** `test_replaced_store_is_opened_again_through_a_cache`, an expected failure.

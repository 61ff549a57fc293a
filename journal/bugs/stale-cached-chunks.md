# A store that is opened again through a cache mixes two versions (open)

- **Found by:** the work on the versions of remote sources.
- **Symptom:** After another program has replaced a store, a new opening through `simplecache::` or `filecache::` has the old values of
  the cached chunks, and the new values of the others. zarr-python alone does the same.
- **Cause:** By default, fsspec returns a cached file without comparing it with its source.
- **Fix:** None. Clear the cache on each node.
- **Failed attempts:** With fsspec's `check_files=True` by default, the test still got mixed values: `simplecache` records no version, and the key that
  `filecache` compares is constant for an HTTP URL. A cached file does not tell its version, so the remaining fix is to ignore the cache that the program
  asked for, including the entries of other programs. Each read of an expression would then download its chunks again.
- **Cost:** None.
- **Test:** `test_replaced_store_is_opened_again_through_a_cache`, an expected failure.

Superseded by [the later attempts](last-attempts-on-loss.md), which fixed it.

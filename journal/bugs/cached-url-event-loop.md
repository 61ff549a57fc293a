# Reading `simplecache::s3://` raised an event-loop error

- **Found by:** review of the fix for writes through a cache.
- **Symptom:** "attached to a different loop" at opening. zarr-python alone fails in the same way.
- **Cause:** zarr-python makes only the cache asynchronous, and calls the inner file system on its own loop.
- **Fix:** The options of the inner file system get `asynchronous=True`.
- **Failed attempts:** With that alone, tasks raised `SourceChangedError` for the files that they had added to the cache. Its
  directory no longer counts as an input. A cached HTTP URL still raised that error, because the links of an index page were
  taken for a listing with versions. It is now probed like any HTTP URL.
- **Cost:** None.
- **Test:** `tests/integration/stores/test_cached_urls.py`

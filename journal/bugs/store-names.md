# A store's name resolved to another place for writing

**Found by:** connector test; connector leads

**Symptom:** A write replaced an unrelated store, went to a directory named `simplecache::`, or never returned (`obstore_relative_store_overwrites_another_directory`, `zarr_chained_url_writes_to_another_directory`, `s3_second_write_through_cache_hangs`).

**Cause:** obstore resolves a relative prefix at creation. A chained URL needs no `://`. A cache kept a deleted lock.

**Fix:** The root of a relative obstore store is taken from its error for an absent key, or the store is refused. `name::` is a URL. A cache is bypassed for a local path or a new store, and an update through a cache of a remote store is refused.

**Failed attempts:** Writing through the cache in the client made the script pass, but only because the first write raised: the cache mixes two event loops. A test that required the values caught it. The same route half destroyed a local store.

**Cost:** The first update through a cached URL used to succeed, and leave the cache stale.

**Test:** `tests/integration/test_write_targets.py`, `tests/integration/stores/test_other_writers.py`

# An unchanged archive behind a cache raised `SourceChangedError`

- **Found by:** the test of the fixes (`cached_zip_store_raises_although_unchanged`).
- **Symptom:** A chunked read of `simplecache::zip://::a.zip` with `cache_storage` raised for a file of the cache. 0.3.0 read it.
- **Cause:** `identify_files` missed a cache inside fsspec's asynchronous wrapper, so the cache directory counted as an input.
- **Fix:** It removes the wrapper first. There was no failed attempt, and there is no cost.
- **Test:** `test_cache_directory_of_an_archive_is_not_an_input`

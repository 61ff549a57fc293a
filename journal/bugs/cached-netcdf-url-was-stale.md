# A cached NetCDF URL was stale, and a cached mapper could not be opened

- **Found by:** test of cached stores
- **Symptom:** A new opening through `simplecache::` gave the old file. `open_zarr` of a mapper with a cache over S3 raised an error about another event loop.
- **Cause:** Only Zarr stores validated their cache. Only a URL moved the file system below its cache to zarr-python's loop.
- **Fix:** The opening of a NetCDF URL removes a copy of another version. A store object gets a new cache around an asynchronous file system.
- **Failed attempts:** None.
- **Cost:** One request per opening, so it needs the server, unless `check_files=False`.
- **Test:** `tests/integration/stores/test_cached_urls.py`: `test_netcdf_file_is_downloaded_once_for_each_version`, `test_mapper_with_a_cache_is_read`.

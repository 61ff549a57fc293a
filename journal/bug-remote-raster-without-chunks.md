# A remote raster without chunks can mix two versions (open)

- **Found by:** the third test of the client's fixes.
- **Symptom:** After another program replaces the object, a raster that was opened without `chunks=` and is never chunked can return old and new values without an error.
- **Cause:** rioxarray reads it in the client, through GDAL's cache. Only the reads of tasks compare the version.
- **Fix:** None yet. Open it with `chunks=`, or call `load()` after opening.
- **Failed attempts:** A patch of `RasterioArrayWrapper._getitem` that compares the version after each read passed the test. It sends a request even for a cached block, so 500 reads of single pixels took 9.1 s instead of 0.13 s on a local server. It was not kept.
- **Cost:** None.
- **Test:** `test_raster_without_chunks_does_not_mix_versions` is an expected failure.

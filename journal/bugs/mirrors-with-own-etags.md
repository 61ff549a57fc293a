# Mirrors with their own ETags count as a changed file

- **Found by:** the test of stores (`mirrors_with_own_etags_are_refused`). Release 0.3.0 reads them.
- **Symptom:** Unchanged Zarr, NetCDF and raster files behind servers with different ETags raise `SourceChangedError`.
- **Cause:** The version of a file is its ETag.
- **Fix:** Over HTTP, neither an ETag nor a time is a version: the [values are pinned](../decisions/pinned-sources.md). Accepting another ETag with an equal
  time and size would have missed a replacement within a second, and would still have refused mirrors with their own times.
- **Failed attempts:** None.
- **Cost:** A replacement of equal size before a chunk's first read is no longer detected.
- **Test:** `test_mirror_may_have_another_etag`.

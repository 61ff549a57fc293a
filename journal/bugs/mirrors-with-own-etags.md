# Mirrors with their own ETags count as a changed file (open)

- **Found by:** the tester of stores (`mirrors_with_own_etags_are_refused`). Release 0.3.0 reads them.
- **Symptom:** Unchanged Zarr, NetCDF and raster files behind servers with different ETags raise `SourceChangedError`.
- **Cause:** The version of a file is its ETag.
- **Fix:** Open. Another ETag with an equal time and size is also the only sign of a replacement within a second, or with a preserved time.
  Accepting it would turn this error into silently wrong values.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_mirror_may_have_another_etag` is an expected failure.

# A raster's missing cells were stored as a wrapped nodata value

- **Found by:** the test of the file fixes (`unsigned_raster_wraps_nodata`).
- **Symptom:** After `write_nodata(-9999, encoded=True)` of a `uint16` raster, `to_raster(dtype="int32")` silently stored missing cells as 55537.
- **Cause:** The values were encoded in the inherited dtype, which cannot hold the fill value, and then cast. It needs no `_Unsigned`.
- **Fix:** Such a raster is encoded directly in the requested dtype.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_nodata_may_fit_only_the_requested_dtype`.

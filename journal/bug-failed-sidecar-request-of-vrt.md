# A failed request for a sidecar file unmasked a VRT, or a raster with an opener

- **Found by:** the test of the fixes (`failed_sidecar_unmasks_vrt_and_opener`).
- **Symptom:** After a 503 for `.msk` or `.aux.xml`, a mean was -362 instead of 280.
- **Cause:** A task compared only the mask of the VRT itself, and a raster with an opener had no `RemoteRaster`.
- **Fix:** A raster with an opener and a sidecar file has one. For a VRT that uses mask bands, opening records the masks of its versioned sources
  that have a sidecar file. A task opens and compares them before its read, which then finds the responses in GDAL's cache.
  **Still open** for a source after the eighth of a VRT with over 64, and for an outage that begins after the comparison if GDAL's cache has
  evicted the responses. GDAL does not expose the sources that a VRT has open, and opening thousands in each task is not feasible.
  Also open, and not attempted: a nested VRT (an expected failure), and an unchunked one over `/vsicurl_streaming/`
  (`failed_sidecar_unmasks_nested_vrt`, from the test of this fix).
- **Failed attempts:** None.
- **Cost:** Opening such a VRT opens up to 64 sources, and each task opens those with a sidecar file. Opening with an fsspec opener looks for sidecar files.
- **Test:** `test_failed_sidecar_request_of_an_opener_unmasks_no_value`, `test_failed_sidecar_request_of_a_vrt_unmasks_no_value` (one expected failure)

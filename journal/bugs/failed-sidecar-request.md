# A failed request for a sidecar file unmasked a raster

- **Found by:** the test of the stores (`failed_sidecar_request_unmasks_nodata`).
- **Symptom:** After one HTTP 503 for `.aux.xml` or `.msk`, nodata cells counted as numbers: a mean of -405 instead of 280.
- **Cause:** Each task opens the raster again, and GDAL ignores a sidecar file that it cannot fetch.
- **Fix:** Opening records the nodata values and the kinds of the masks of a remote raster with several files. A task compares them after its read,
  and on a difference clears GDAL's cache and raises `OSError`.
- **Failed attempts:** None.
- **Cost:** A task opens the mask file even if the read does not need it.
- **Test:** `test_failed_request_for_a_sidecar_file_unmasks_no_value`

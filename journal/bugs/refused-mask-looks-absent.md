# A refused mask file looks absent (open)

- **Found by:** test of recorded bugs
- **Symptom:** The masked cells of a raster become numbers if its server answers 403 both for the existing mask file and for absent names.
- **Cause:** A bucket that may not be listed answers 403 for every absent name.
- **Why no fix exists:** Take two such buckets with the same raster, one with a private mask and one without a mask. A GeoTIFF does not name its mask file, so every request has the same
  response from both. A reader that raises for the first raises for the second, which is the ordinary public bucket.
- **Failed attempts:** None was built. A warning would appear for every such bucket, and change no value.
- **Test:** `tests/optional_packages/test_raster_masks.py`: `test_refused_mask_request_unmasks_no_value`, expected to fail for two statuses of 403.

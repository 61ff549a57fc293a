# An ENVI header named the staging directory

- **Found by:** a lead of the second client test, that ENVI rasters lose attributes.
- **Symptom:** The attribute `description` of a written ENVI raster was a path in the removed staging directory. In 36 combinations of
  names and options, no other attribute differed from those of rioxarray alone.
- **Cause:** GDAL records the path at which it creates the file.
- **Fix:** The path in the staged header is replaced by the final one.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/optional_packages/test_raster_writes.py`

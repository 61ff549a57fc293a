# The reader of a raster ignored GDAL's environment variables

- **Found by:** the test of the stores (`raster_ignores_gdal_environment_variable`).
- **Symptom:** With `GRIB_NORMALIZE_UNITS=NO` in `os.environ` or `set_gdal_config`, a chunked raster was 273.15 less than the unchunked one.
- **Cause:** Only the active `rasterio.Env` was captured.
- **Fix:** The switches and numbers of GDAL's configuration are captured too, and those of the variables that begin with `GDAL_`, `CPL_`, `OSR_` or the name of a driver.
  The cache size and the thread count stay those of the node.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_reader_has_the_options_outside_an_environment`

# Tasks ignored rasterio.Env

**Found by.** earlier records.

**Symptom.** A raster was read as `float32` despite `AAIGRID_DATATYPE` (`gdal_configuration_is_ignored`).

**Cause.** GDAL's options were not sent.

**Fix.** Functions get the active options. A raster's reader keeps those that are switches or numbers, since a coordinator
may store it.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/optional_packages/test_gdal_options.py`.

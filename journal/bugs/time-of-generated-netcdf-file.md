# Generated NetCDF files and slowly generated rasters counted as changed

- **Found by:** the test of the stores (`generated_netcdf_url_is_refused`, `raster_generated_in_seven_seconds_is_refused`).
- **Symptom:** Each read raised `SourceChangedError`. Release 0.3 read both.
- **Cause:** [The test for a generated response](time-of-generated-raster.md) covered only rasters, and ignored the duration of the request.
- **Fix:** Both use one test, whose tolerance includes that duration. fsspec omits `Date`, so for NetCDF the clocks must agree within 5 s.
- **Failed attempts:** None.
- **Cost:** One second at the opening of such a file, or of a new one without an ETag.
- **Test:** `test_time_of_a_generated_netcdf_file_is_no_version`, `test_time_of_a_slowly_generated_raster_is_no_version`

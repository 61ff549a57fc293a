# A chunked raster lacked the keys and the endpoint of its program

- **Found by:** connector test
- **Symptom:** Reads of a raster in a bucket raised `OSError` if only the client had its keys or endpoint.
- **Cause:** Tasks got only GDAL's HTTP credentials.
- **Fix:** They also get the `AWS_*` options of the active `rasterio.Env`, and the variables that the program has set. No coordinator stores them.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/optional_packages/test_remote_rasters.py`: `test_keys_and_endpoint_of_the_program_reach_tasks_and_are_not_stored`.

# A failed `to_raster` to a URL destroyed the old raster

- **Found by:** review of the fix for local rasters.
- **Symptom:** The call raised, and the object held an incomplete raster.
- **Cause:** GDAL uploads what it has when a dataset is closed, also during an exception.
- **Fix:** The raster is written and checked in a temporary directory, and then copied with GDAL's own file interface and
  rasterio's credentials. An object store replaces one object atomically. Sidecar files follow in requests of their own.
- **Failed attempts:** None.
- **Cost:** Temporary space for the raster on the client, and one read of it.
- **Test:** `tests/optional_packages/test_raster_writes.py`, on `/vsimem` and on a local HTTP server in the role of S3.

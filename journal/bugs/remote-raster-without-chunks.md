# A remote raster without chunks could mix two versions

- **Found by:** the third test of the client's fixes.
- **Symptom:** After another program replaced the object, a raster that was opened without `chunks=` and was never chunked returned old and new values without an error.
- **Cause:** rioxarray reads it in the client, through GDAL's cache. Only the reads of tasks compared the version.
- **Fix:** Each read in the client compares it too, also for the remote sources of a local VRT. The request uses the `rasterio.Env` of the opening, because an open dataset
  stays readable after that block has ended.
- **Failed attempts:** None. The same fix had first been rejected for its cost.
- **Cost:** One request per read and file, even for a cached block: 500 reads of single pixels take 3.2 s instead of 0.13 s on a local server. `load()` avoids that.
- **Test:** `test_raster_without_chunks_does_not_mix_versions` and the two tests after it.

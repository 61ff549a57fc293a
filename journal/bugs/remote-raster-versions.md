# A raster at a URL had the values of another version

- **Found by:** third test of the changes (`reopened_raster_url_has_old_values`).
- **Symptom:** After `rio.to_raster` replaced a GeoTIFF on S3, a newly opened array had the old values, and an array that had been
  opened before had the new ones.
- **Cause:** Only local files had fingerprints, and GDAL caches the blocks, sizes and listings of remote files in each process.
- **Fix:** Opening records the ETag or modification time, and each read compares it. A process clears GDAL's cache for the directory
  when it first reads for an opening, and the client does so in `open_rasterio`. A write to the URL first loads the live arrays.
- **Still open:** The remote files after the eighth of a VRT that has over 64. Checking all was tried: with 1,000 sources on a local server, opening
  took 3.7 s instead of 0.1 s, and each read 3.3 s instead of 0.04 s. At a latency of 50 ms that is 50 s per read, so a mosaic would be unusable.
  A server that sends neither header has no version, and only a download of the whole file at opening could replace one. Both have expected failures, the
  second in `tests/integration/test_http_versions.py`.
- **Failed attempts:** The test hung with the server in a thread, because rasterio holds the GIL while it closes a written file.
  The third test of the file fixes found two more. Clearing the cache in every `rasterio.open` made the program's own loops send 100 times
  as many requests (`rasterio_open_discards_gdal_cache`). And `open_rasterio` without `chunks=` recorded the version only at `.chunk()`
  (`remote_raster_chunked_later_has_new_values`), so its reader now records it when it is created.
- **Cost:** One request per file at opening and at each read. A directory is listed again for each opened raster.
- **Test:** `tests/optional_packages/test_remote_rasters.py`

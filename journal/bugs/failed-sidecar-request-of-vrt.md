# A failed request for a sidecar file unmasked a VRT, or a raster with an opener

- **Found by:** the test of the fixes (`failed_sidecar_unmasks_vrt_and_opener`, `failed_sidecar_unmasks_nested_vrt`). The search for the same mistake,
  which failed each request for a mask file in turn, found the warped VRT, the reads without `chunks=` and the outage during a read.
- **Symptom:** After a 503 for `.msk` or `.aux.xml`, a mean was -362 instead of 280. Without `chunks=`, the mask stayed wrong after the outage,
  and a local VRT of a local VRT took the values of a replaced remote source.
- **Cause:** A task compared only the mask of the VRT itself, and a raster with an opener had no `RemoteRaster`. The client compared no mask,
  kept its dataset open after a failed read, and looked for remote files only in the outer VRT.
- **Fix:** A raster with an opener and a sidecar file has a `RemoteRaster`. If a VRT or a nested one uses mask bands or is warped, opening records
  the masks of the versioned sources that have a sidecar file. Tasks and the client compare them before and after a read, and hold them open
  during it, so that the VRT finds the responses in GDAL's cache. The client closes its dataset after an `OSError`.
- **Failed attempts:** The first fix closed each source before the read. That evicts responses with `Cache-Control: no-cache`, so the VRT
  requested the mask again, unchecked. Comparing a `/vsicurl_streaming/` source under its own name detects an outage, but not one that begins
  and ends between the two comparisons, and it deadlocked small servers (`source-mask-comparison-regressions.md`).
- **Still open:** GDAL does not expose the sources that a VRT has open, and reports a sidecar file that it cannot fetch as absent. That leaves:
  - an outage at the opening, which gives the reference for all comparisons;
  - that short outage, for a streaming source or after GDAL's cache has evicted the responses;
  - a source after the eighth of over 64, because opening thousands in each task is not feasible;
  - a read without `chunks=` under other GDAL options than the opening's. Only the open dataset may have the credentials, so
    opening a source again would make a correct program raise.
- **Cost:** Opening a VRT opens its nested VRTs, and if it uses masks up to 64 sources. Each read opens those with a sidecar file twice.
  Opening with an fsspec opener looks for sidecar files.
- **Test:** `tests/optional_packages/test_raster_masks.py`, and `test_failed_sidecar_request_*` in `tests/integration/test_http_versions.py`.
  Each of the four open cases has an expected failure.

Superseded by [Checks of remote rasters](../decisions/remote-raster-checks.md).

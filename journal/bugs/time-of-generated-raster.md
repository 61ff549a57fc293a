# A raster that a service generates counted as changed

- **Found by:** the test of the file fixes (`raster_with_current_modification_time_is_refused`).
- **Symptom:** Each read raised `SourceChangedError` from one second after the opening on.
- **Cause:** The service sends no ETag, and the time of the response as `Last-Modified`.
- **Fix:** If that header is within 5 s of `Date` at opening, and has advanced one second later, the raster has no version.
- **Failed attempts:** Requiring equal headers missed a slow service (`slowly_generated_raster_is_refused`, found by the test of the last fixes).
- **Cost:** One second at such an opening, and at that of a file without an ETag that is under 5 s old.
- **Test:** `test_time_of_a_generated_response_is_no_version`

Superseded by [Checks of remote rasters](../decisions/remote-raster-checks.md).

# A raster that a service generates counted as changed

- **Found by:** the test of the file fixes (`raster_with_current_modification_time_is_refused`).
- **Symptom:** Each read raised `SourceChangedError` from one second after the opening on.
- **Cause:** The service sends no ETag, and the time of the response as `Last-Modified`.
- **Fix:** If that header equals `Date` at opening, and again one second later, the raster has no version.
- **Failed attempts:** None.
- **Cost:** One second at such an opening.
- **Test:** `test_time_of_a_generated_response_is_no_version`

# A generated response counted as changed if the server's clock differed

- **Found by:** the test of the fixes (`generated_response_with_clock_skew_is_refused`).
- **Symptom:** With 30 s of skew, a raster with an fsspec opener or a `#mode=bytes` URL always raised `SourceChangedError`.
- **Cause:** `Last-Modified` was compared with the client's clock, because fsspec omits `Date`.
- **Fix:** If the two differ by less than a day, opening requests `Date`.
- **Failed attempts:** None.
- **Cost:** One request at the opening of a file without an ETag that is less than a day old.
- **Test:** `test_time_of_a_generated_response_with_clock_skew_is_no_version`

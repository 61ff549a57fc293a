# An unchunked raster with an opener mixed two versions

- **Found by:** the test of the fixes (`unchunked_opener_raster_mixes_versions`).
- **Symptom:** A raster with an fsspec `opener` and without `chunks=` took values of its replacement.
- **Cause:** Only tasks compared the version of the opening.
- **Fix:** `read_raster_window` compares it after each read.
- **Failed attempts:** None.
- **Cost:** One request per read.
- **Test:** `test_replaced_raster_with_an_opener_is_detected_without_chunks`

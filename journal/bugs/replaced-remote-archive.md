# A remote zip archive, or a raster with another reader, took the values of its replacement

- **Found by:** the test of the stores (`replaced_remote_zip_gives_new_values`, `raster_with_opener_gives_new_values`).
- **Symptom:** A store at `zip::http://`, and a raster with `opener=` or a `/vsicurl_streaming/` name, had new values without an error.
- **Cause:** No version was recorded for these forms of a URL.
- **Fix:** The version of a zip member is its CRC, with the ETag of an archive on an HTTP server. A raster whose opener is a remote file system of fsspec,
  or its method, is checked like a NetCDF URL. A streaming name has the version of the ordinary one.
- **Still open:** Any other `opener`, since a function does not tell what it opens.
- **Failed attempts:** None.
- **Cost:** One request per read of such a raster, and per chunk of an archive on an HTTP server.
- **Test:** `test_replaced_zip_archive_is_detected`, `test_replaced_raster_with_another_reader_is_detected`, with an expected failure for the function.

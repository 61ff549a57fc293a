# Tasks lacked the HTTP credentials of a raster

- **Found by:** the test of the stores (`raster_credentials_do_not_reach_tasks`).
- **Symptom:** With a token in `GDAL_HTTP_HEADERS`, a chunked raster opened, and each read raised HTTP 401.
- **Cause:** Credentials were dropped, because a coordinator may store the reader.
- **Fix:** They travel in an object that is empty in the stored form.
- **Failed attempts:** None.
- **Cost:** The client's credentials override those of a node.
- **Test:** `test_credentials_of_a_raster_reach_tasks_and_are_not_stored`

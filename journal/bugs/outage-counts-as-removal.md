# An outage of an HTTP server counted as a removed file

- **Found by:** the test of the stores (`short_outage_counts_as_removed_chunk`).
- **Symptom:** After a 503 for one chunk at opening, its read raised `SourceChangedError` on a server without times, and on others its removal was not detected. An outage during a NetCDF read was reported as a removal.
- **Cause:** fsspec raises `FileNotFoundError` for every failed request for a version.
- **Fix:** A transient status raises an `OSError` that names it. A chunk whose probe gets one counts as present, and is checked by its modification time.
  If it is in fact absent, or the server sends no times, nothing can verify it, so its read raises an `OSError` that says so.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_chunk_that_is_unavailable_at_the_opening_is_not_absent`, `test_failed_request_for_a_version_is_no_removal`

# An outage of a zip archive's server counted as a removed chunk

- **Found by:** the test of the file fixes (`outage_of_zip_url_counts_as_removal`). No release has it.
- **Symptom:** HTTP status 503 during a read of `zip::http://` raised `SourceChangedError`.
- **Cause:** fsspec raises `FileNotFoundError` for any failed request for the archive's ETag.
- **Fix:** A transient status raises an error that names it.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_failed_request_for_a_zip_archive_is_no_removal`.

# An unreachable server was reported as a removal

- **Found by:** connector test
- **Symptom:** A NetCDF file on HTTP raised `SourceChangedError` while its server was down. For S3, the error was botocore's, which is no `OSError`.
- **Cause:** fsspec raises `FileNotFoundError` from any failed request for a version, and only a few statuses were translated.
- **Fix:** `request_errors.py` translates every error of aiohttp, and botocore's errors of connections. Only 404 and 410 mean absence.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_http_validators.py`: `test_unreachable_server_is_no_removal`; `tests/integration/stores/test_later_chunking.py`: `test_refused_connection_raises_os_error`.

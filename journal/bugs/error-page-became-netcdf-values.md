# An error page, or nothing, became the values of a NetCDF 3 file on HTTP

- **Found by:** connector test
- **Symptom:** One status 503 gave a mean of 1e223, which was then pinned. The missing end of a truncated file read as zeros.
- **Cause:** With `#mode=bytes`, netCDF-C checks neither the status nor the length of a response.
- **Fix:** The opening parses the header and compares it with the size. The client and the tasks read values with urllib. NetCDF-4 already failed, and now with `OSError`.
- **Failed attempts:** Reading through fsspec left the bug in a default installation, which lacks it.
- **Cost:** Two more requests per opening. The sum of 34 MB on loopback takes 0.19 to 0.24 s, in place of 2.3 to 2.9 s. If the server admits only netCDF-C, as with credentials in `~/.ncrc`, netCDF-C still reads the file: `tests/known_issues/test_http_sources.py`.
- **Test:** `tests/integration/test_byte_range_files.py`.

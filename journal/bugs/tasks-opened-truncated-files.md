# A truncated file among many gave wrong times

- **Found by:** connector test
- **Symptom:** `open_mfdataset` of 128 or more NetCDF 3 files gave the missing steps of a truncated one the time 0.
- **Cause:** Only the client's opening checked the length. Reading the code also showed that the results of tasks were assigned to files by position, so a repeated or missing result would have shifted them. No real run produced one.
- **Fix:** Tasks call `check_file_length` too. Results are assigned by their index, and the client opens a file without one.
- **Failed attempts:** None.
- **Cost:** One read of each header, in tasks.
- **Test:** `tests/integration/test_reopened_files.py`: `test_truncated_file_among_many_raises_at_the_opening`, `test_repeated_or_missing_result_moves_no_header`.

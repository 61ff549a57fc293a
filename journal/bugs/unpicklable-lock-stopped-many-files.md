# `open_mfdataset` of many files refused a lock of `threading`

- **Found by:** connector test
- **Symptom:** `TypeError` for 64 or more files.
- **Cause:** The options were sent to the tasks that open the files.
- **Fix:** With an option that cannot be pickled, the client opens them.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_reopened_files.py`: `test_many_files_are_opened_with_a_lock_that_cannot_be_pickled`.

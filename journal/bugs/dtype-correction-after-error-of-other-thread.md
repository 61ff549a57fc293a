# Another thread's error prevented the correction of a dtype

- **Found by:** client test
- **Symptom:** A valid launch without `dtype=` raised `DtypeMismatchError`
  (`error_of_one_thread_fails_launch_of_another`).
- **Cause:** Any new fault was taken for the late mismatch of a deferred launch.
- **Fix:** `map_blocks` and `xr.map_blocks` check whether the caught error itself is a recorded fault.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `test_error_of_another_thread_does_not_prevent_dtype_correction`.

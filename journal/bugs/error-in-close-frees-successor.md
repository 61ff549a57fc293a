# A task's error in `close()` freed both values of a saved array

- **Found by:** third history test, and a review of `close()`.
- **Symptom:** After `x = x + 1` of a saved `x` and a deferred launch that fails, no array was left
  (`deferred_error_at_close_frees_durable_array`).
- **Cause:** The error ended the wait for the commit. `close()` then freed every array outside `saved_keys`, which still named the old one.
- **Fix:** If that wait has not succeeded, `close()` commits again before it frees anything.
- **Failed attempts:** None.
- **Cost:** One more commit.
- **Test:** `test_close_that_raises_the_error_of_a_task_keeps_the_successor`.

# The exit of the interpreter freed durable arrays

- **Found by:** fault histories
- **Symptom:** `ipython_exit_frees_durable_arrays`, `system_exit_in_function_frees_durable_arrays`.
- **Cause:** Variables were released before `atexit`, and their drops were committed like the program's own.
- **Fix:** Neither the timers nor the close at exit send the drop of a saved array without a live successor.
- **Failed attempts:** Keeping every drop at exit lost the result of a final `x = x + 5`
  (`script_end_frees_last_update_of_durable_array`).
- **Cost:** `del` of a saved array takes effect at the next launch, sync point or `close()`.
- **Test:** `tests/integration/test_retained_arrays.py`: `test_durable_arrays_outlast_variables_that_the_exit_releases`.

# The exit of the interpreter freed durable arrays

- **Found by:** fault histories
- **Symptom:** `ipython_exit_frees_durable_arrays`, `system_exit_in_function_frees_durable_arrays`.
- **Cause:** Variables were released before `atexit`, and their drops were committed like the program's own.
- **Fix:** Neither the timers nor the close at exit send the drop or the views of a saved array.
- **Failed attempts:** None.
- **Cost:** `del` of a saved array takes effect at the next launch, sync point or `close()`.
- **Test:** `tests/integration/test_retained_arrays.py`: `test_durable_arrays_outlast_variables_that_the_exit_releases`.

# The fault of `rolling_exp` had a transposed region

- **Found by:** review of the array fixes
- **Symptom:** For a corrupt chunk, `tile_slices` had the rolled dimension last, and `indexers` was `None`.
- **Cause:** The array inside xarray's `RollingExp` did not count as an argument, so the fault named the region of the task's operand.
- **Fix:** It counts, like that of `Rolling`.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_array_of_an_exponential_window_is_an_argument`.

# Writes through isel of two scalars, or views of np.stack, were lost

- **Found by:** client test
- **Symptom:** `write_through_isel_of_two_scalars_or_stack_is_lost`.
- **Cause:** The scalars made an outer indexer, which copies. Every join of opened variables counted as opened.
- **Fix:** The scalars make a basic indexer. Only `xr.concat` counts as opened.
- **Failed attempts:** Marking all joins of xarray (`write_through_view_of_rolled_variable_is_lost`).
- **Cost:** None measured.
- **Test:** The tests of `isel`, `np.stack` and `roll` in `tests/integration/test_aliasing.py`.

# Writes through isel of two scalars, or views of np.stack, were lost

- **Found by:** client test
- **Symptom:** `write_through_isel_of_two_scalars_or_stack_is_lost`.
- **Cause:** The scalars made an outer indexer, which copies. Every join of opened variables counted as opened.
- **Fix:** The scalars make a basic indexer. Only xarray's joins count as opened.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** The last two tests of `tests/integration/test_aliasing.py`.

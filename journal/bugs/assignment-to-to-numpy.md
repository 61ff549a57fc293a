# An assignment to the result of `to_numpy()` does not change the variable

- **Found by:** client test (`write_to_result_of_to_numpy_is_lost`). Release 0.3.0 and Dask have it too.
- **Symptom:** After `values = data.to_numpy()` and `values[mask] = np.nan`, `data` is unchanged. With `.values` the assignment raises.
- **Cause:** xarray calls the chunk manager's `compute`, which returns a writable copy.
- **Fix:** None. An `ndarray` does not report its writes, and the call cannot know whether the program will read the copy or the variable.
- **Failed attempts:** A read-only result made the test pass, and was undone. A program that changes the result and then uses only that
  is right with the copy, and raised `ValueError`.
- **Cost:** None.
- **Test:** `tests/integration/test_gathered_copies.py`. [It was closed](last-attempts-on-wrong-values.md#to_numpy) as xarray's own behavior.

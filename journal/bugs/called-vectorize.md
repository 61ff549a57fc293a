# `np.vectorize` could not be launched after a call in the client

- **Found by:** test of notebook programs
- **Symptom:** `PicklingError`, also for any result of `np.frompyfunc` (`called_vectorize_cannot_be_launched`).
- **Cause:** The call caches a ufunc, and a ufunc pickles only by name.
- **Fix:** The cache is left out, and a result of `np.frompyfunc` is created again from its function.
- **Failed attempts:** None.
- **Cost:** NumPy does not show an explicit `identity=None`, so the copy of such a ufunc raises for a reduction over several axes.
- **Test:** `tests/integration/test_library_objects.py`: `test_a_vectorized_function_may_have_been_called`,
  `test_a_function_may_capture_a_result_of_frompyfunc`.

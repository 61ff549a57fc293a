# Some ufuncs were refused on a file larger than the cluster (partly open)

- **Found by:** notebook test.
- **Symptom:** `ClusterMemoryError` on an empty cluster (`ufunc_with_where_on_large_file_is_refused`,
  `scipy_ufunc_on_large_file_is_refused`).
- **Cause:** A call with `where=` or several outputs, or of another library's ufunc, always stored its result.
- **Fix:** A NumPy ufunc with `where=` and one output is an ordinary elementwise function.
- **Open:** The others, and `np.pad` with a statistic or `linear_ramp`. They raise before anything changes. An expression has one
  output and holds no code of other libraries. `map_blocks` computes such a ufunc without storage.
- **Failed attempts:** None was made for the open cases.
- **Cost:** None.
- **Test:** `tests/integration/test_large_ufuncs.py`, with an expected failure.
  `test_padded_array_that_does_not_fit_can_be_read` is another. A mean of that padded array succeeds.

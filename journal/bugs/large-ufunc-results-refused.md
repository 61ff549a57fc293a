# Some ufuncs were refused on a file larger than the cluster (partly open)

- **Found by:** notebook test.
- **Symptom:** `ClusterMemoryError` on an empty cluster (`ufunc_with_where_on_large_file_is_refused`,
  `scipy_ufunc_on_large_file_is_refused`).
- **Cause:** A call with `where=` or several outputs, or of another library's ufunc, always stored its result. A formula has one
  output and holds no code of other libraries.
- **Fix:** A NumPy ufunc with `where=` and one output is an ordinary elementwise function. If the result of another call on a file does not fit,
  it is a blockwise kernel: an expression if it cannot fail, and otherwise run at its line and kept as digests, like `map_blocks`.
  One further launch assigns all arrays of `out=`.
  Calls on stored arrays [followed later](large-assignments-refused.md).
- **Failed attempts:** Leaving that result an expression was undone, because a loop of `special.expit(x, out=x)` then took
  exponential time (`scipy_ufunc_with_out_in_loop_hangs`), as did one of `x = special.xlog1py(x, x)`.
- **Cost:** None for results that fit. A consumer of one of several outputs computes all of them.
- **Test:** `tests/integration/test_large_ufuncs.py`.

# A SciPy ufunc with `where=` corrupted its executor

- **Found by:** a comparison with NumPy, while fixing ufunc results that do not fit.
- **Symptom:** `special.erf(x, out=x, where=mask)` raised `ExecutorCrashError`.
- **Cause:** With SciPy 1.17.1 and NumPy 2.4.6, `erf` and `expit` write to wrong elements and beyond the end of `out` if the mask has
  several runs. They do so on plain NumPy arrays too.
- **Fix:** Another library's ufunc is called on the selected elements, without `where=`.
- **Failed attempts:** None.
- **Cost:** A copy of the selected elements.
- **Test:** `tests/integration/test_large_ufuncs.py`: `test_scipy_ufunc_with_where_writes_the_selected_elements`.

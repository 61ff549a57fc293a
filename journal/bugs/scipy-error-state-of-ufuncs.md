# SciPy ufuncs ignored scipy.special.errstate

- **Found by:** array test
- **Symptom:** `scipy_errstate_ignored_by_ufunc_call`.
- **Cause:** Library settings travel only with a user's function.
- **Fix:** The kernel of such a ufunc captures the modes that differ from the default.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_value_conversions.py`: `test_scipy_ufunc_follows_its_error_state`.

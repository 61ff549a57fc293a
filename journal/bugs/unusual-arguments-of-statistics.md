# `polyfit` with a large `rcond`, and weighted means of constant integers (open)

- **Found by:** test of the array fixes, as leads.
- **Symptom:** With `rcond` of 1 or more, xarray's `polyfit` differs from NumPy's. The weighted mean of constant integers is rounded.
- **Cause:** `_invert_design` applies such an `rcond` as it is defined, and so drops every singular value. Only floating-point data
  takes the reduction that detects a constant series.
- **Open:** Not attempted, for lack of time.
- **Test:** `tests/known_issues/test_rounding_differences.py`: expected failures.

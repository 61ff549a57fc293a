# `polyfit` differed for an unusual `rcond`, and raised for an empty complex series

- **`rcond`:** LAPACK replaces a value outside (0, 1) by the machine epsilon, and `_invert_design` took it literally. It now does as LAPACK.
- **Complex series:** One whose imaginary parts are all NaN raised `IndexError` with `skipna`, because only the real parts were tested for NaN.
  The coefficients of other series equal `np.polyfit` of their valid elements. Plain xarray discards their imaginary parts when it skips NaN,
  with a `ComplexWarning`; that is not reproduced.
- **Test:** `tests/integration/test_polyfit_accuracy.py`.

# Linear `interp` to `int16` targets returned `float32`

- **Found by:** client test (`interp_with_int16_targets_returns_float32`).
- **Symptom:** Unchunked xarray and release 0.3.0 return `float64`.
- **Cause:** The fix for `float32` coordinates promoted them with the targets, but SciPy first converts integer targets to `float64`.
- **Fix:** Only floating-point targets can give `float32` weights.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_interpolation_dtypes.py`.

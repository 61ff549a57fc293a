# apply_ufunc passed NumPy values in place of Python scalars

- **Found by:** array test; client test
- **Symptom:** `float32` data never equalled `1e20`, and `True + True` was 1 (`apply_ufunc_scalar_changes_comparison`,
  `vectorize_passes_numpy_scalars`).
- **Cause:** Scalars became 0-dimensional arrays, and `np.vectorize` always got a signature.
- **Fix:** The patch of `apply_ufunc` converts back the arguments that unchunked xarray passes as Python scalars.
- **Failed attempts:** Probing the dtype in each tile (`vectorize_calls_first_element_twice`,
  `vectorize_narrows_tiles_to_float32`).
- **Cost:** Without `output_dtypes`, narrow dtypes take one more launch on the first element, as in NumPy
  (`vectorize_widens_float32_results`).
- **Test:** `tests/integration/test_value_conversions.py`:
  `test_apply_ufunc_passes_the_scalar_types_of_unchunked_xarray`.

# Small matrix products lost floating-point errors

- **Found by:** earlier records
- **Symptom:** `matrix_product_loses_floating_point_error`.
- **Cause:** `np.einsum` reports no condition, and only an infinite result was computed again with ufuncs.
- **Fix:** So is a result with NaN, and any result while underflow is not ignored.
- **Failed attempts:** None.
- **Cost:** Such products are computed twice.
- **Test:** `tests/integration/test_value_conversions.py`: `test_small_matrix_product_reports_its_condition`.

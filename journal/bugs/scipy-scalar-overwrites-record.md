# SciPy wrote a scalar variable over a record

- **Found by:** test of the later fixes.
- **Symptom:** `to_netcdf(engine="scipy", unlimited_dims=...)` stored `[1, 2, 3]` beside the scalar 7.5 as `[1, 7.5, 3]`. So does
  xarray with SciPy 1.17.1 and without `reorder`.
- **Cause:** SciPy sorts scalars after the record variables, so they get the offset of the second record.
- **Fix:** While a client is connected, a patch of SciPy's writer sorts scalars before the records.
- **Failed attempts:** None.
- **Cost:** The patch uses two private names of SciPy.
- **Test:** `tests/integration/test_stored_values.py`: `test_scipy_scalar_does_not_overwrite_a_record`.

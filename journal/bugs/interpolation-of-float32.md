# Most methods of `interp` rounded to `float32`

- **Found by:** second client test, as a lead.
- **Symptom:** With xarray releases that return `float64` for `float32` data, `interp` with `"pchip"`, `"quadratic"` and six other
  methods returned `float32` on the cluster.
- **Cause:** xarray declares the input's dtype for chunked data. Only `"linear"` and `"cubic"` converted the input first.
- **Fix:** Every method does, except `"nearest"` and a `"pchip"` of several dimensions, for which SciPy keeps the dtype.
- **Failed attempts:** None.
- **Cost:** Those results take twice the memory, as in plain xarray.
- **Test:** `tests/integration/test_value_conversions.py`: `test_interpolation_of_float32_has_the_dtype_of_unchunked_xarray`.

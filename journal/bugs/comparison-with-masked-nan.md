# The mask of an operand was dropped

- **Symptom:** `(array - masked).mean()` was NaN if the mask covered NaN, where NumPy skips the masked elements. A masked array
  from netCDF4, whose mask covers the fill value, raised `TypeError`.
- **Cause:** An `Array` has no mask.
- **Fix:** Where NumPy carries a mask into the result, the `Array` operands are gathered and NumPy computes the result. Above
  `max_gather_bytes` the line raises and names `.filled(np.nan)`. The functions are those whose result was masked in a trial of 22
  NumPy functions. xarray turns masked results into NaN, so its operators, ufuncs and `clip` stay on the cluster.
- **Rejected:** Raising for every masked element refuses ordinary netCDF4 programs. A distributed masked array would need a second
  form of every operation.
- **Cost:** `array - masked` is no longer an `Array`, and needs the client's memory. For a mask over NaN that is a regression from 0.4
  (`test_large_array_accepts_a_mask_over_nan`, an expected failure).
- **Test:** `tests/integration/test_value_conversions.py`. `test_comparison_cannot_drop_a_mask_over_nan` now expects NumPy's masked
  result instead of `TypeError`.

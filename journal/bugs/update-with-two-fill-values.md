# A NetCDF variable with two fill values could not be updated

- **Found by:** the fourth connector test (`netcdf_update_with_missing_value_is_refused`).
- **Symptom:** `to_netcdf(mode="a")` raised "conflicting _FillValue" for a variable with `missing_value` and the `_FillValue` of NaN that xarray adds.
- **Cause:** The update put both stored attributes into one encoding, which xarray refuses.
- **Fix:** `missing_value` is passed as an attribute then, also when coordinates are compared. Values are still checked against both.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_netcdf_update_accepts_a_missing_value_beside_another_fill_value` and the test after it

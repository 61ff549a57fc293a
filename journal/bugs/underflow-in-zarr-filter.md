# A Zarr filter refused a value that rounds to zero

- **Found by:** the fourth connector test (`underflow_in_zarr_filter_is_refused`).
- **Symptom:** 1e-50 raised `ValueError` with the filter `AsType("f4", "f8")`.
- **Cause:** The tolerance had only the relative precision of the dtype of the filter.
- **Fix:** It includes the smallest number of that dtype.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_underflow_in_a_zarr_filter_is_rounding`

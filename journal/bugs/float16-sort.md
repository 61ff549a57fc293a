# float16 with NaN was not sorted

- **Found by:** earlier records
- **Symptom:** `float16_sort_is_wrong`.
- **Cause:** NumPy's AVX-512 kernel for `float16` has that defect.
- **Fix:** Sorts, quantiles and `unique` avoid that kernel.
- **Failed attempts:** None.
- **Cost:** Slower sorts of `float16`.
- **Test:** `tests/integration/test_value_conversions.py`: `test_float16_with_nan_is_sorted`, which can fail only on
  such a processor.

# Masks were dropped on several routes

- **Found by:** public reports; client leads; array test
- **Symptom:** Masked elements became numbers (`asarray_drops_mask_of_netcdf4_variable`,
  `masks_in_returned_list_are_dropped`, `apply_along_axis_drops_masks`, `vectorized_masked_result_becomes_zero`).
- **Cause:** Two separate checks examined only the outer object, and results per lane bypassed both.
- **Fix:** Inputs and results pass through `primitives/masks.py`, which also examines sequences and the result of
  `__array__`.
- **Failed attempts:** None.
- **Cost:** A list is scanned once more, and its array-like items are converted twice.
- **Test:** `tests/integration/test_value_conversions.py`: `test_mask_may_cover_only_nan`,
  `test_mask_of_a_netcdf_variable_is_not_dropped`.

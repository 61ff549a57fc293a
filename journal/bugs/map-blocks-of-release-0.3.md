# An unstored `xr.map_blocks` result of release 0.3.0 could not be read

- **Found by:** third operator test.
- **Symptom:** `RecomputationError` after the upgrade (`upgrade_breaks_unstored_xarray_map_blocks_result`).
- **Cause:** The fix that passes encodings to tiles added a field without a default to a class that stored functions contain.
- **Fix:** The field has a default. No other class that a stored function can contain has gained a field. 35 kinds of unstored result
  that release 0.3.0 had committed were read with the right values afterwards.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_value_conversions.py`: `test_map_blocks_argument_of_release_0_3_is_assembled`.

# Results per lane wrapped silently

- **Found by:** array test
- **Symptom:** 40,000 was stored as -25,536 (`vectorized_result_wraps_silently`).
- **Cause:** `np.vectorize` and a plain assignment cast the results before `copy_checked` saw them.
- **Fix:** `cast_result` checks each result against a declared dtype.
- **Failed attempts:** Refusing fractions too (`vectorize_refuses_declared_conversion`).
- **Cost:** One more conversion per call of the function.
- **Test:** `tests/integration/test_value_conversions.py`: `test_result_of_each_lane_is_cast_with_checks`.

# Comparisons with a DatetimeIndex were always false

- **Found by:** client test
- **Symptom:** `comparison_with_datetime_index_is_false`.
- **Cause:** pandas handled the operator, and took the `Array` for incomparable.
- **Fix:** An `Array` of times has priority over pandas, and passes it gathered values.
- **Failed attempts:** The priority alone broke reflected operators (`period_index_plus_timedelta_array_raises`).
- **Cost:** None measured.
- **Test:** `tests/integration/test_value_conversions.py`: `test_dates_equal_their_pandas_container`.

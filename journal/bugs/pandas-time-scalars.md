# Comparisons with a pandas Timestamp were always false

- **Found by:** array test
- **Symptom:** `timestamp_comparison_is_always_false`.
- **Cause:** The scalar became a Python object, which NumPy compares with nanoseconds as integers.
- **Fix:** Ufuncs convert a naive `Timestamp`, a `Timedelta` and `NaT` to NumPy scalars.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_value_conversions.py`: `test_pandas_scalar_is_a_time`.

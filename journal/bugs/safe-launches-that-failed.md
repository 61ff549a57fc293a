# Two launches returned as safe and then failed

- **Found by:** array test
- **Symptom:** `safe_launch_fails_and_undoes_later_lines`.
- **Cause:** The rolling mean passed a byte order to `np.divide`. `np.interp` was probed without keys, which skips its
  check of the table.
- **Fix:** The first passes the scalar type, and the second is probed with one key.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_value_conversions.py`: `test_rolling_mean_accepts_big_endian_values`,
  `test_empty_interpolation_table_raises_at_the_call`.

# Inherited encodings and string codecs changed values

- **Found by:** the seeded test of writes.
- **Symptom:** Numbers were stored as truncated strings, and strings as `True`. NaT in a 360-day calendar read as the epoch. A
  transposed array of variable-length strings was stored in Zarr in its order in memory.
- **Cause:** The encoder skipped every conversion to or from strings. The string codecs of Zarr do not make their input
  C-contiguous.
- **Fix:** The kinds must be convertible, NaT needs a standard calendar, and strings are assigned in C order.
- **Failed attempts:** Object arrays were converted to numbers before any check, so one `None` rounded integers above 2**53
  (`object_integers_with_none_lose_digits`, found by the test of the later fixes). That now raises.
- **Cost:** None.
- **Test:** `tests/integration/test_write_round_trips.py`; `test_transposed_strings_of_variable_length_keep_their_positions`,
  `test_object_integers_are_not_rounded_to_float64`.

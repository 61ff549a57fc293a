# The encoder accepted fractions in integers, and values that encode to the fill value

- **Found by:** public reports.
- **Symptom:** 0.3 was appended to an integer variable as 0. A packed 0 and a date became missing
  (`zarr_append_rounds_floats_to_unpacked_integers`, `value_that_encodes_to_fill_value_becomes_missing`).
- **Cause:** Every integer dtype had a tolerance of 1. Every number that equalled the fill value counted as one that the program
  had put there.
- **Fix:** A stored or inherited integer dtype without packing must hold the value exactly; a dtype that the program requests
  still rounds. Only unpacked numbers may be explicit fill values.
- **Failed attempts:** Every dtype of an opened variable counted as inherited, also one that the program had assigned.
- **Limit:** Rasters still rounded, [until later](unchecked-raster-fractions-and-packing-codecs.md).
- **Cost:** Floating-point values for such a variable are compared one by one, not by their extremes.
- **Test:** `tests/integration/test_stored_values.py`: `test_update_that_would_decode_differently_is_refused`,
  `test_fractions_are_rounded_only_to_a_requested_integer_dtype`.

The test of the file fixes found two wrong refusals, which are fixed (`chosen_integer_encoding_of_opened_variable_is_refused`, `object_numbers_with_float_encoding_are_refused`).

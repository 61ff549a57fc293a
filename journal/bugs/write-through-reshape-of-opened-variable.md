# A write through a reshape of an opened variable was lost

- **Found by:** test of the array fixes
- **Symptom:** `write_through_reshape_of_opened_variable_is_lost`.
- **Cause:** Only the written view moved to the new register.
- **Fix:** A lazy copy and its views move together.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `test_reshaped_array_is_a_view_of_its_opened_variable`.

# Writes through views of a deep copy were lost

- **Found by:** client test
- **Symptom:** `write_through_view_of_deep_copy_is_lost`. An assignment to `vindex` of an opened variable was lost too.
- **Cause:** `np.copy` passed `is_opened_variable` on. `vindex` wrote a view that was itself a lazy copy.
- **Fix:** Only selections and `chunk` pass the flag on. `vindex` unshares the array first.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_aliasing.py`: `test_selection_of_a_deep_copy_is_an_alias`,
  `test_vindex_writes_an_opened_variable`.

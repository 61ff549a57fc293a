# A write through a selection of unstack() or conj() was lost

- **Found by:** review of the aliasing fixes
- **Symptom:** `derived[0][:] = -1` left `derived` unchanged if it came from `stack`, `unstack` or `conj` of an opened
  variable.
- **Cause:** The result still counted as an opened variable, whose selections are copies. Without chunks, xarray loads
  it.
- **Fix:** These methods return an ordinary copy, which shares the expression.
- **Failed attempts:** None.
- **Cost:** One launch without tasks.
- **Test:** `tests/integration/test_aliasing.py`: `test_selection_of_a_rearranged_opened_variable_is_an_alias`.

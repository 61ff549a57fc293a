# The weighted mean of a file was a multiple of the right value

- **Found by:** client test (`weighted_mean_of_file_is_multiplied`).
- **Symptom:** With default settings, `weighted().mean()` and `np.average` of an opened file returned the sum of the pieces' values wherever
  each piece was constant: under sea ice, and in every cell if a piece had one time step. Release 0.3.0 was right.
- **Cause:** 25dd0e0 added the shared value of a constant series to the state of a weighted mean. `fold_state` added every part of that
  state, so it added this one too.
- **Why the tests missed it:** Their tasks had different numbers of pieces. The wrong shared values then differed, the merge discarded
  them, and the ordinary quotient remained.
- **Fix:** Such a state goes through the reducer's own `merge`. All other reducers were checked for the same mistake.
- **Cost:** A copy of the state per piece; not measured.
- **Test:** `tests/unit/test_folded_states.py`, `test_reductions_of_a_file_with_constant_series_equal_numpy`.

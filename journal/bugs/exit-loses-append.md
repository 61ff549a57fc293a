# The exit lost a change of shape that followed an update

- **Found by:** fourth history test.
- **Symptom:** `main()` ended with `x = x + 1` and `x = np.concatenate([x, new])` on a saved `x`. The next client recovered only the
  intermediate value (`exit_loses_append_after_update`).
- **Cause:** The exit kept the arrays that were released after a saved one. The intermediate value was not saved yet, because the drop of
  its predecessor had not committed.
- **Fix:** It keeps the successors that were released after any array that stays.
- **Failed attempts:** None.
- **Cost:** More locals can outlast the exit, until a client recovers them.
- **Test:** `test_exit_keeps_a_change_of_shape_after_an_update`.

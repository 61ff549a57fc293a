# close() freed the array that had replaced a saved one

- **Found by:** core test.
- **Symptom:** After `count += 1; total = np.zeros_like(total)` and a pause, `close()` kept neither value of the saved `total`. The same
  followed one line that reset two arrays, and `total = f(count)` (`close_frees_rebound_saved_array_after_background_commit`).
- **Cause:** Only the last write could replace a dropped array, and only if it had no durable ancestor at the drop. A durable
  background commit made it its own ancestor.
- **Fix:** `Lineage` decides at the write whether an array is untraced, and keeps all such writes of the last line. Each drop claims
  one of its shape. A last write that has other ancestors joins `saved_keys`.
- **Failed attempts:** The exit took a claimed array for one that was computed from a saved local, and freed that local
  (`exit_frees_saved_local_for_unrelated_upload`). It now frees none of `Lineage.uncertain_roots`.
  Giving the last kind the ancestors of the dropped array was rejected: `y = b * 2; del a` would then raise on
  a full disk, and the exit could free a real successor in favor of `y`.
- **Cost:** `close()` can keep one more array for each dropped saved one. An unrelated array from an earlier line still replaces none.
- **Test:** `tests/simulation/test_replaced_saved_arrays.py`; `tests/known_issues/test_unrelated_replacement.py` for the open case, which
  was not attempted: the driver cannot tell it from `del x`, after which `close()` must free the unrelated arrays.

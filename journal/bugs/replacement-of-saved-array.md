# close() freed the array that had replaced a saved one

- **Found by:** core test.
- **Symptom:** After `count += 1; total = np.zeros_like(total)` and a pause, `close()` kept neither value of the saved `total`. The same
  followed one line that reset two arrays, and `total = f(count)` (`close_frees_rebound_saved_array_after_background_commit`).
- **Cause:** Only the last write could replace a dropped array, and only if it had no durable ancestor at the drop. A durable
  background commit made it its own ancestor.
- **Fix:** At the drop of a saved array, `Lineage` records all arrays of its shape from the last line as possible replacements. They
  get no ancestors, so no commit requires them. They join `saved_keys` if they are on disk, or fit in the space that the drops free.
- **Failed attempts:** At first each drop, even of a temporary, claimed one array of the line and gave it its ancestors. A test of that fix found:
  - The exit freed a saved local in favor of a claimed array (`exit_frees_saved_local_for_unrelated_upload`). The older rule for the
    last write could do so too, so the exit now frees none of `Lineage.uncertain_roots`.
  - A claimed array had to fit on disk, which failed a valid update (`unrelated_upload_fails_update_of_saved_array`).
  - `close()` kept an array that did not fit on disk (`close_leaves_result_that_fails_next_durable_sync`).
  - A drop claimed the wrong array, or none (`close_frees_replacement_from_tuple_assignment`).
- **Cost:** `close()` also keeps unrelated arrays of that line and shape, as in `y = b * 2; del a`.
- **Open:** `close()` frees a replacement from an earlier line, which includes `first` in `first, second = load(a) * 3, load(b) * 4`.
  This was not attempted: the driver cannot tell it from `del x`, after which `close()` must free the unrelated arrays. It also frees
  possible replacements that are not on disk and exceed the freed space. Keeping those failed the next client's durable sync.
- **Test:** `tests/simulation/test_replaced_saved_arrays.py`; `tests/known_issues/test_unrelated_replacement.py` for the open cases.

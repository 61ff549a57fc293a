# A stack of masked copies of a large file was refused

- **Found by:** the test of the file fixes (`stack_of_masked_copies_is_refused`).
- **Symptom:** `np.stack` or a sum of about 50 copies, each with `copy[:, mask] = nan`, raised `ClusterMemoryError` on an empty cluster.
- **Cause:** The fix of `covered-chunk-is-read.md` added up to 64 patches of zeros per assignment and kept them out of the steps
  of a `Graph`. They counted toward `HARD_TERM_LIMIT`, above which an expression is stored.
- **Fix:** Both parts are undone. Any number of extra terms lowers the number of copies that work in plain use, whereas the earlier
  bug needs a corrupt file, raises its read error, and is avoided by assigning slices and writing them back.
- **Failed attempts:** None.
- **Cost:** A chunk that a mask covers is read again. `covered-chunk-is-read.md` lists the open cases.
- **Test:** `test_masked_copies_of_large_file_stay_expressions` in `tests/integration/test_covered_chunks.py`.

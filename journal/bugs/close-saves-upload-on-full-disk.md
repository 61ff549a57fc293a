# `close()` fails for an upload that does not fit on disk (open)

- **Found by:** test of the last fixes (`close_rolls_back_replacements_that_fit_on_disk`), in about 1,040 random programs.
- **Symptom:** After two saved arrays were replaced by uploads, and a third was read for a further upload, `close()` raised
  `ClusterMemoryError` and rolled back both replacements. The saved values stayed.
- **Cause:** Bisected to cb065e48, which stops the exit from freeing an array on the strength of a guessed successor. `close()` now
  saves the last upload too. The code path was not traced.
- **Open:** No fix was attempted, for lack of time. cb065e48 stays, because the bug that it fixed deleted a saved array without an error.
- **Test:** `tests/known_issues/test_close_on_full_disk.py`: an expected failure, not strict because it depends on timing.

# A rollback of `ds += other` discarded the dataset

- **Found by:** review of the array fixes
- **Symptom:** The variables raised `DiscardedArrayError` (`dataset_is_discarded_after_squashed_in_place_update`).
- **Cause:** xarray computes new variables and rebinds them, which a rollback cannot undo.
- **Fix:** The operator waits for its launches before xarray rebinds.
- **Failed attempts:** None.
- **Cost:** In-place arithmetic on a `Dataset` is a sync point in deferred mode.
- **Test:** `tests/integration/test_aliasing.py`: `test_discarded_addition_to_a_dataset_keeps_its_values`.

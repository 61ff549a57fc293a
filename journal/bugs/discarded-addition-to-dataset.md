# A discarded += makes a Dataset unreadable

- **Found by:** test of the array fixes
- **Symptom:** `dataset_is_discarded_after_squashed_in_place_update`.
- **Cause:** xarray computes new arrays and swaps them into the object, which no rollback reaches.
- **Fix:** None at first, and later [a wait before xarray rebinds](discarded-in-place-dataset-arithmetic.md).
  Writing in place would change aliases and could not change dtypes, unlike xarray.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `test_discarded_addition_to_a_dataset_keeps_its_values`.

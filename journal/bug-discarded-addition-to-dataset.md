# A discarded += makes a Dataset unreadable

- **Found by:** test of the array fixes
- **Symptom:** `dataset_is_discarded_after_squashed_in_place_update`.
- **Cause:** xarray computes new arrays and swaps them into the object, which no rollback reaches.
- **Fix:** None. Writing in place would change aliases and could not change dtypes, unlike xarray. The old arrays are in
  `fault.arrays`.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `test_discarded_addition_to_a_dataset_keeps_its_values`, expected to fail.

# A repair did not reach its dataset

- **Found by:** array test
- **Symptom:** `repair_lost_after_dataset_assignment`.
- **Cause:** `update` builds every `Variable` again, and each got a lazy copy.
- **Fix:** A patch of `update` gives the unchanged variables their former arrays.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_aliasing.py`: `test_write_reaches_the_dataset_after_another_variable_is_assigned`.

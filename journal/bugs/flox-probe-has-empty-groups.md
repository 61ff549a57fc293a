# flox rejects `min_count` without `fill_value` if its labels are distributed (open)

- **Found by:** test of the array fixes (`flox_ignores_sort_false_for_distributed_labels --min-count`).
- **Symptom:** `ValueError`, although no group is empty.
- **Cause:** The call that predicts the result's dtype has one label, so its other groups are empty.
- **Open:** Not attempted, for lack of time. Nothing is lost, and a `fill_value` avoids it.
- **Test:** The `min_count` cases of `test_distributed_labels_have_the_groups_of_numpy_labels`: expected failures.

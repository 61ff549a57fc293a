# flox ignored `sort=False` if its labels were distributed

- **Found by:** test of the array fixes (`flox_ignores_sort_false_for_distributed_labels`). Release 0.3.0 has it too.
- **Symptom:** The groups were sorted, each with its own value, instead of in order of first occurrence.
- **Cause:** Tasks get `expected_groups`, which came from `np.unique`.
- **Fix:** With `sort=False`, they are ordered by the indices that `np.unique` returns.
- **Failed attempts:** None.
- **Cost:** Such a call also computes those indices; not measured.
- **Test:** `test_distributed_labels_have_the_groups_of_numpy_labels`.

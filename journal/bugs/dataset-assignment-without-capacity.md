# `ds[indexer] = value` was half applied on a full cluster

- **Found by:** review of the array fixes
- **Symptom:** A damaged chunk in the second variable of `value` left the first variable assigned.
- **Cause:** Without room for both versions, each variable is assigned by its own launch.
- **Fix:** Lazy values are evaluated once before the first assignment. A failure that arises only afterwards, such as a
  node loss, still stops between two variables: undoing the earlier ones needs their old versions, which do not fit.
- **Failed attempts:** One launch for all variables raises `ClusterMemoryError` for assignments that fit one at a time.
- **Cost:** In that case the values are read twice.
- **Test:** `tests/integration/test_aliasing.py`: `test_failed_assignment_to_a_dataset_changes_no_variable`.
  The remainder is an expected failure, `test_late_error_of_an_assignment_without_capacity_changes_no_variable`.

# fault.arrays and recovery returned the wrong views

- **Found by:** fault histories
- **Symptom:** `fault_arrays_return_view_of_later_line`, `slice_of_fault_array_truncates_durable_array`.
- **Cause:** A fault used the current views of a register. The program's own array was not a root until it was sliced.
- **Fix:** A fault keeps the views of its rollback point. No views are recorded while the creating array is untracked.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_retained_arrays.py`: `test_fault_offers_the_views_from_before_the_failed_launch`,
  `test_slice_of_a_fault_array_does_not_replace_its_base`.

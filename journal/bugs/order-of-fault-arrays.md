# fault.arrays listed recovered arrays last

- **Found by:** fault histories
- **Symptom:** `fault_arrays_are_misordered_after_recovery`.
- **Cause:** Launch indices start from 1 in every client.
- **Fix:** Arrays are sorted by client first.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_retained_arrays.py`: `test_fault_lists_recovered_arrays_first`.

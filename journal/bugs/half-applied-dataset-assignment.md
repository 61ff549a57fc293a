# A failed assignment to a Dataset changed some variables

- **Found by:** earlier records
- **Symptom:** `dataset_update_is_half_applied`.
- **Cause:** Each variable was a launch that retired alone.
- **Fix:** The assignments go to snapshots, and one launch then writes all registers.
- **Failed attempts:** Doing so always (`dataset_assignment_needs_memory_for_all_variables`). Without room for both
  versions, variables are still assigned one at a time.
- **Cost:** The old and new blocks of all variables exist together.
- **Test:** `tests/integration/test_aliasing.py`: `test_failed_assignment_to_a_dataset_changes_no_variable`.

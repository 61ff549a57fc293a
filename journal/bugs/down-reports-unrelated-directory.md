# `reorder down` reported a failed save for an unrelated directory

- **Found by:** operator test
- **Symptom:** `down_reports_failed_save_for_host_directories`.
- **Cause:** The new check of the save took any locked `node-*` directory for a node.
- **Fix:** It selects directories by their cluster id.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_down_ignores_a_directory_of_another_cluster`.

# Shards returned to a node whose overflow file had failed

- **Found by:** fault histories
- **Symptom:** `repaired_disk_returns_shards_to_node_that_cannot_spill`.
- **Cause:** The probe tested only a new file under the path.
- **Fix:** It also tests the open overflow file.
- **Failed attempts:** None.
- **Cost:** After a remount, the node needs a restart to hold shards again.
- **Test:** `test_failed_overflow_file_is_a_failed_disk`.

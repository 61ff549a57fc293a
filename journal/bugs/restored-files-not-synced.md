# A power cut just after a restore left empty identity files

- **Found by:** fourth history test.
- **Symptom:** The cluster could not start, although `sync(durable=True)` had returned (`power_cut_after_restore_empties_identity_files`).
- **Cause:** `connection.json`, `node-id` and `cluster-id` were synced only when they were created.
- **Fix:** Each start syncs those in the data directory.
- **Failed attempts:** None.
- **Cost:** A few fsync calls per start.
- **Test:** `test_restored_node_id_is_synced`.

# A missing block directory passed the disk probe

- **Found by:** fault histories
- **Symptom:** `vanished_disk_fails_every_durable_commit`.
- **Cause:** The probe recognized three error codes, and wrote nothing.
- **Fix:** It writes and syncs, and every error but a shortage is a failure.
- **Failed attempts:** None.
- **Cost:** The commit that reveals the failure can still raise `ClusterMemoryError`.
- **Test:** `test_missing_directory_is_a_failed_disk`.

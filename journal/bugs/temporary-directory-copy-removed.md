# A copy of a temporary directory was removed

- **Found by:** operator test
- **Symptom:** `backup_of_temporary_cluster_is_deleted`.
- **Cause:** The marker named only the host.
- **Fix:** It also has the name and the inode of its directory.
- **Failed attempts:** None.
- **Cost:** A directory that a killed 0.3 cluster left is not removed.
- **Test:** `tests/unit/test_deploy_directories.py`.

# Many small locals can fail the exit's commit (open)

- **Found by:** the test of the last fixes (`exit_with_uploaded_locals_loses_update`).
- **Symptom:** The exit raises `ClusterMemoryError` with status 1, and a final `state += 1` is rolled back. The saved value stays.
- **Cause:** Each local that may be the last update of a saved array is required on disk, and together they exceed `disk_limit`.
- **Fix:** None.
- **Failed attempts:** Making them all optional passed this case, but left a real update unsaved with status 0
  (`exit_leaves_final_update_unsaved`), which is worse. The driver cannot tell which local is the update.
- **Cost:** None.
- **Test:** `test_exit_commits_an_update_beside_locals_that_exceed_the_disks` is an expected failure.

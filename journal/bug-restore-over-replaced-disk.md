# A backup of killed nodes is refused over a replaced disk (open)

- **Found by:** test of the last cluster fixes.
- **Symptom:** A node whose disk was replaced after the backup refuses to start, although the cluster has had one history
  (`restore_after_disk_replacement_is_refused`). Nothing is deleted, and a restore into empty directories works.
- **Cause:** The history file of a new disk starts with the present token, so it does not continue the backup's.
- **Fix:** None.
- **Failed attempts:** None. The files look the same if the new disk ran on from an older backup, and accepting that case gives
  wrong values. A fix needs the earlier tokens from the coordinators.
- **Cost:** None.
- **Test:** `test_backup_of_killed_nodes_is_restored_over_a_replaced_disk` is an expected failure.

# A backup of killed nodes was refused over a replaced disk

- **Found by:** test of the last cluster fixes.
- **Symptom:** A node whose disk was replaced after the backup refused to start, although the cluster has had one history
  (`restore_after_disk_replacement_is_refused`). Nothing is deleted, and a restore into empty directories works.
- **Cause:** The history file of a new disk started with the present token, so it did not continue the backup's.
- **Fix:** Each view has the last 64 earlier tokens, and a new history file starts with them. One file continues another if it
  has the other's last token.
- **Failed attempts:** None. Without those tokens, the files look the same as if the new disk had run on from an older backup, and
  accepting that case gives wrong values.
- **Cost:** Up to 579 bytes per view. A disk that was replaced more than 64 elections after the backup is still refused.
- **Test:** `test_backup_of_killed_nodes_is_restored_over_a_replaced_disk`. The expected failure is
  `test_history_of_a_replaced_disk_continues_that_of_an_old_backup`.

# A primary without space made its blocks unreadable

- **Found by:** core test, core leads
- **Symptom:** `restarted_node_with_full_disk_hides_intact_copy`, `briefly_full_node_raises_data_lost_error`, `drain_without_capacity_makes_arrays_unreadable`.
- **Cause:** A repair that found no space announced the block as lost, and readers took the answer of the primary as final.
- **Fix:** After `Missing`, readers ask every holder and former holder. The lack of space fails only the present waiters, as `ClusterMemoryError`, and the next one tries again.
- **Failed attempts:** None.
- **Cost:** None. [Tasks](full-node-keeps-shards.md) have their own fix.
- **Test:** `test_reads_use_the_backup_while_the_primary_has_no_space`.

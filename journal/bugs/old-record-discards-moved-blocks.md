# The recovery from old coordinator directories deleted recorded blocks

- **Found by:** third operator test.
- **Symptom:** If shards had moved since the coordinators' copy, the documented recovery deleted a durable array that the old
  record listed (`old_coordinator_recovery_deletes_recorded_blocks`).
- **Cause:** A node discards the shards in which the map gives it no role, and the old map did not know where the blocks had gone.
- **Fix:** A node that joins with blocks and an empty identity becomes a former holder of every shard, so it keeps them until the
  holders have copies.
- **Failed attempts:** None.
- **Cost:** `Member` has a new optional field. During that recovery the map grows by one entry per node and shard.
- **Test:** `test_old_coordinator_directories_find_blocks_on_nodes_without_a_role`.

# A repair stopped for good at one node's `disk_limit`

- **Found by:** third operator test.
- **Symptom:** After a node with more memory than disk joined, or during the replacement of a node at 83% of the disks, the repair
  never ended and durable commits failed (`node_with_small_disk_blocks_durable_commits`, `cancelled_drain_leaves_repair_stuck`).
- **Cause:** The map balances counts of shards by memory plus disk, and nothing moved a shard away from a holder at its
  `disk_limit`.
- **Fix:** The leader moves shards from a member whose repair is blocked to members with less full disks, by the estimated bytes
  of durable versions, scaled down to the disk usage of the receivers.
- **Failed attempts:** Without that scale, the blocks that snapshots share made every receiver seem full
  (`snapshots_prevent_moving_shards_from_small_disk`). A first version also ignored the other blocks of a shard, and overfilled
  receivers with little memory (`moving_shards_overfills_nodes_with_little_memory`). A receiver now stays below 90% of its memory plus
  disk, or below 50% once the donor's blocks fit. That estimate counted the shared blocks of non-durable snapshots once per version
  (`unsaved_snapshots_prevent_moving_shards_from_small_disk`), so it is scaled down to the bytes that the receivers store.
- **Cost:** A later join or eviction can return the shards, which then move again. Old arrays are not spread over new nodes until
  the members change.
- **Test:** `test_shards_leave_a_node_whose_disk_limit_is_too_low`,
  `test_blocks_that_snapshots_share_count_once_when_shards_leave_a_small_disk`,
  `test_shards_move_to_a_larger_disk_only_if_their_other_blocks_fit_too`,
  `test_blocks_that_snapshots_share_count_once_also_if_they_are_not_durable`.

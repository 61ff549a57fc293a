# A repair stopped for good at one node's `disk_limit`

- **Found by:** third operator test.
- **Symptom:** After a node with more memory than disk joined, or during the replacement of a node at 83% of the disks, the repair
  never ended and durable commits failed (`node_with_small_disk_blocks_durable_commits`, `cancelled_drain_leaves_repair_stuck`).
- **Cause:** The map balances counts of shards by memory plus disk, and nothing moved a shard away from a holder at its
  `disk_limit`.
- **Fix:** The leader moves shards from a member whose repair is blocked to members with less full disks, by the estimated bytes
  of durable versions.
- **Failed attempts:** None.
- **Cost:** A later join or eviction can return the shards, which then move again. Old arrays are not spread over new nodes until
  the members change. The estimate counts shared blocks per version, so many snapshots can prevent the move.
- **Test:** `test_shards_leave_a_node_whose_disk_limit_is_too_low`.

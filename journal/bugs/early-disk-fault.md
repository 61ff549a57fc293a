# One full or failed disk raised before its shards could move

- **Found by:** third test of changes, and third history test.
- **Symptom:** A launch or a durable commit raised `ClusterMemoryError` at once, although three other nodes had room
  (`one_full_disk_raises_at_once`, `failed_disk_rolls_back_durable_update`).
- **Cause:** A node delayed its fault only while it reported missing bytes. That number was 0 after EIO, and while the next write
  reserved space.
- **Fix:** The number stays positive during a shortage, and a node also delays the fault while its disk is being probed or has
  failed.
- **Failed attempts:** None.
- **Cost:** If the shards cannot move, the error of a failed disk arrives 5 s later.
- **Test:** `test_shortage_lasts_while_the_next_write_reserves_the_missing_space`,
  `test_node_delays_the_fault_of_a_failed_disk_so_that_its_shards_can_move`.

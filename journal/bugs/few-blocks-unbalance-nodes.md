# Arrays of few blocks fill some nodes first (open)

- **Found by:** history test (`restart_of_one_node_unbalances_storage`).
- **Symptom:** Eight arrays of 7 blocks take two thirds of the capacity. After one node's restart, updates that had worked raise
  `ClusterMemoryError`.
- **Cause:** The shard map balances 32 shards, and all these arrays use the same 7. The nodes hold 40, 32, 32 and 8 copies, and the
  restart changes which node has 40.
- **Fix:** None.
- **Failed attempts:** Starting each new array with fewer blocks than shards at another shard gave 28 copies per node, and the updates
  succeeded. It was not kept: equal arrays share their placement on purpose, and would no longer have corresponding blocks on one
  node. That changes the transfers and peak memory of most small programs, which was not tested.
- **Cost:** None.
- **Test:** `tests/known_issues/test_block_balance.py`, an expected failure.

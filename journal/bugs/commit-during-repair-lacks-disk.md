# One node's restart failed the next update of a saved array

- **Found by:** history test (`restart_of_one_node_fails_durable_updates`).
- **Symptom:** With saved arrays at 80% of `disk_limit`, `x += 1; sync()` raised `ClusterMemoryError` for some seconds after a restart.
- **Cause:** The other nodes had copied the absent node's shards to their disks, and kept them until it was repaired. A commit
  reported the full disk at once.
- **Fix:** A node that still has former shards repeats the failed write after each release. It reports the error when none is left, or
  when none was released for 12 s: the repair may itself need the space that the commit holds on other nodes.
- **Failed attempts:** None.
- **Cost:** During a repair, a commit that cannot fit fails later. If a repair releases no shard of the node for 12 s, the error remains.
- **Test:** `tests/unit/test_former_shard_space.py`. `tests/known_issues/test_slow_repair.py` is the expected failure.

# A full cluster was unusable after the loss of a node

- **Found by:** four expected failures, from seeds of the simulator and from tests of real clusters.
- **Symptom:** even `max()` raised `ClusterMemoryError`; a repair did not end; an update failed during a slow repair.
- **Causes and fixes:**

| Cause | Fix |
| --- | --- |
| The repair filled every node | A repair copy goes to memory only if 5% of the node's storage, and at most an eighth of its memory, stays free there. Blocks that only draining nodes have are exempt |
| Admission counted two copies of everything | Bytes beyond a capacity that has fallen do not count against the reserve for small results |
| A member that was over half full received no backup, so its neighbor kept twice its quota | It may keep a shard that it has, and take one within its quota unless it also gives one to a full member. No cycle of waits can form |
| A commit waited 12 s for the release of a former shard | It waits until the leader has seen no repair progress for 12 s |
| All arrays of 7 blocks used the same 7 of 32 shards, so one node had 1.43 times the mean | An array of at least 1/32 of the storage, with no stored operand to align with, starts at an offset below the gap between its blocks |

- **Rejected:** a reserve computed from metrics, which a full file system defeats. Discarding repaired copies on demand, which is no longer
  safe after the next epoch. Rotating every array, which would cost ordinary programs the alignment of their operands.
- **Cost:** a full cluster keeps more blocks with one copy. Two rotated arrays can have a few of their blocks on different nodes.
- **Tests changed:** in `test_node_storage.py`, `sync()` after a durable sync now has to report the array that does not fit on disk, as the
  snapshot contract states. For the same reason a full disk no longer moves that node's shards, so that case also kills another node. Both
  cases now check a second reduction and a file write too.
- **Tests:** `test_node_storage.py`, `test_host_balance.py`, `test_slow_repair.py`, `test_block_balance.py`.

# A reduction is refused while live arrays exceed a lowered capacity (open)

- **Found by:** review of changed tests. Fault histories found the other triggers, with a power cut, an erased disk and then a full disk.
- **Symptom:** After a node restarts with lower limits, `max()` raises `ClusterMemoryError`, although the other node holds
  every block. One fault has the same effect: with 64 MiB on three small nodes, the loss of one, or a full disk that moves its shards to
  the others, lowers the capacity to 56 MiB. `compute()` still returns the values.
- **Cause:** The capacity is that of the nodes that hold shards now, for `replicas` copies.
  Admission refuses any result beyond the capacity and its reserve. The repair also fills the smaller node, which
  remains the primary of its shards.
- **Fix:** None. The full node's tasks would have to run on another holder.
- **Failed attempts:** With results of at most 4 KiB always admitted, the full node could not allocate an output of 8 bytes,
  and the launch raised the same error after a rollback.
- **Cost:** None.
- **Test:** `tests/known_issues/test_node_storage.py`, with an expected failure for each of the three triggers.

# A reduction is refused while live arrays exceed a lowered capacity (open)

- **Found by:** review of changed tests.
- **Symptom:** After a node restarts with lower limits, `max()` raises `ClusterMemoryError`, although the other node holds
  every block.
- **Cause:** Admission refuses any result beyond the capacity and its reserve. The repair also fills the smaller node, which
  remains the primary of its shards.
- **Fix:** None. The full node's tasks would have to run on another holder.
- **Failed attempts:** With results of at most 4 KiB always admitted, the full node could not allocate an output of 8 bytes,
  and the launch raised the same error after a rollback.
- **Cost:** None.
- **Test:** `tests/known_issues/test_node_storage.py`, an expected failure.

# A full node keeps too many shards after a host returns (open)

- **Found by:** core test (fault history with seed 8046).
- **Symptom:** Four nodes on three hosts stored 70% of their memory plus disk. Both nodes of one host were killed, and a third was
  evicted during a pause and returned first. With all four back, six shards stayed in repair for the remaining 100 s, and reductions
  raised `ClusterMemoryError`. The checker found no lost or wrong value.
- **Cause:** A member that is more than half full [receives no backup for balance](repair-deadlock.md). The last survivor backs up
  all shards of the returned host, and could pass them only to the other full node. That node has exactly its quota, so it passes
  nothing to the returned host. A replay of the membership changes gives 12, 12, 16 and 24 shards, which agrees with the recorded
  sizes and missing blocks. `relieve_members` moves shards only for durable blocks.
- **Fix:** None. Backups would have to move in two steps: from the node at its quota to the returned host, and then into the space
  that this frees.
- **Failed attempts:** No fix was tried, and the history was not repeated on a real cluster. Without `full_ids`, as in release 0.3.0,
  the replay gives 16 shards each, but full nodes can then wait for each other again.
- **Test:** `tests/known_issues/test_host_balance.py`.

# A full disk moved both copies to one host

- **Found by:** third test of changes.
- **Symptom:** With two hosts, the nodes of the full one gave away their shards, and the loss of the other lost committed data
  (`full_disk_moves_both_copies_to_one_host`).
- **Cause:** The evacuation counted receivers, and not their hosts.
- **Fix:** A full node keeps its shards if too few hosts would remain.
- **Failed attempts:** None.
- **Cost:** In that case, what must be stored on the full disk raises `ClusterMemoryError`.
- **Test:** `test_full_node_keeps_its_shards_if_both_copies_would_move_to_one_host`.

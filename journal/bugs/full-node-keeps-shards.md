# One full file system failed every durable update

- **Found by:** core leads
- **Symptom:** Durable commits, and tasks on the full node, raised `ClusterMemoryError` although the other nodes had room.
- **Cause:** Shards were placed by the configured limits alone.
- **Fix:** After `ENOSPC` a node reports how much space it misses. It holds no shard until it has that space, if the others have room. Otherwise a complete backup replaces each primary whose repair finds no space. The node delays its fault for 5 s, so that the new epoch discards it.
- **Failed attempts:** None. Treating `ENOSPC` as a failed disk was rejected: the move frees the space, so the shards would return at once, and nodes that share a file system would only pass them around.
- **Cost:** If no node has room, the error comes 5 s later. A node whose file system is smaller than its share stays without shards until it restarts. A quota is not measured, and still raises.
- **Test:** `tests/faults/test_full_nodes.py`, `test_full_node_holds_no_shard_if_the_others_have_space`, `test_node_is_no_primary_while_its_repair_lacks_space`.

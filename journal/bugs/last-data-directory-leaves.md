# A stop deleted all arrays after the last node with a data directory had left

- **Found by:** code review.
- **Symptom:** In a cluster with both kinds of node, the last one with a data directory could be drained or fail. `reorder down`
  then deleted every copy, with status 0.
- **Cause:** Nodes with temporary directories assumed at a stop that some other holder had a data directory.
- **Fix:** `reorder drain` refuses that node. If a shard has no confirmed holder with a data directory, the `Shutdown` notice
  makes the other nodes save their blocks, keep their directories and fail.
- **Failed attempts:** None.
- **Cost:** A stop of such a cluster during a repair leaves temporary directories.
- **Test:** `test_drain_of_the_last_node_with_a_data_directory_is_refused`,
  `test_shutdown_tells_temporary_nodes_whether_they_have_the_only_copies`.

# Servers with temporary directories took over durable state

- **Found by:** operator test
- **Symptom:** `joined_temporary_nodes_take_durable_data`, `documented_replacement_has_temporary_log`.
- **Cause:** Nothing knew whether a directory outlasts a stop.
- **Fix:** If the coordinators and a node have data directories, a node without one is refused. `--replace` needs one if the leader has one. Temporary nodes that joined first stay, and each shard gets one holder with a data directory.
- **Failed attempts:** None. One failure domain for all temporary nodes was rejected, because it can put both copies on one host.
- **Cost:** Such commands now need `--data-directory`. A mixed cluster stores no more than its nodes with data directories do.
- **Test:** `test_cluster_with_a_data_directory_refuses_temporary_servers`, `test_each_shard_has_a_holder_with_a_data_directory`.

# Servers with temporary directories took over durable state

- **Found by:** operator test
- **Symptom:** `joined_temporary_nodes_take_durable_data`, `documented_replacement_has_temporary_log`.
- **Cause:** Nothing knew whether a directory outlasts a stop.
- **Fix:** If the coordinators and a node have data directories, a node without one is refused. `--replace` needs one if the leader has one.
- **Failed attempts:** None. One failure domain for all temporary nodes was rejected, because it limits the capacity to that of the others.
- **Cost:** Such commands now need `--data-directory`. Temporary nodes that joined before the first other node stay.
- **Test:** `test_cluster_with_a_data_directory_refuses_temporary_servers`.

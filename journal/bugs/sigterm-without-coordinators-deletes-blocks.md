# SIGTERM deleted the only copies while the coordinators were down

- **Found by:** second operator test.
- **Symptom:** Nodes without a data directory that got SIGTERM while no coordinator ran deleted their blocks and exited with
  status 0.
- **Cause:** A node took the absence of all coordinators for the end of the cluster, although they can restart from their logs.
- **Fix:** Only a `Shutdown` notice ends the cluster. Without one, the node saves its blocks, keeps its directory and fails.
- **Failed attempts:** None.
- **Cost:** Stopping a cluster that has committed arrays by Ctrl-C on each host, instead of `reorder down`, leaves temporary
  directories.
- **Test:** `test_node_without_receivers_keeps_its_temporary_directory[True]`.

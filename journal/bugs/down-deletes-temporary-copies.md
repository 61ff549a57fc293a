# `reorder down` deleted the copies on temporary nodes before the others were saved

- **Found by:** operator test.
- **Symptom:** In a cluster with nodes both with and without data directories, committed arrays were lost if a node with a data
  directory was still under repair after a restart (`down_during_repair_deletes_temporary_copies`), or crashed as it saved
  (`crash_during_down_loses_temporary_copies`). The other node deleted its directory, and exited with status 0.
- **Cause:** The coordinators counted a holder with a data directory in the shard map as a saved copy.
- **Fix:** If the cluster has had a node with a data directory, each temporary node with committed blocks saves and keeps them.
- **Failed attempts:** The [first fix](last-data-directory-leaves.md) kept them only if the shard map showed a missing copy.
- **Cost:** Such a node's command exits with status 1 at `reorder down`, and leaves its directory, even if the others have saved.
- **Test:** `test_shutdown_tells_temporary_nodes_whether_they_have_the_only_copies`.

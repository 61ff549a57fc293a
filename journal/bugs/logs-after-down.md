# `reorder logs` did not say how to read a stopped cluster

- **Found by:** operator test (`logs_fails_after_down`).
- **Symptom:** After `reorder down`, the command said only that the connection file does not exist.
- **Cause:** The stop removes the link to the connection file, and nothing else records the data directory.
- **Fix:** The error and the manual name the connection file in the data directory. The finder's script expects success without that
  argument, so it still fails. A link that stayed would make clients wait for a stopped cluster.
- **Cost:** None.
- **Test:** `test_logs_of_a_stopped_cluster_name_its_stored_connection_file`.

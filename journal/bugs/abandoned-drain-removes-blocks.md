# An abandoned drain removed the only copies

- **Found by:** core leads
- **Symptom:** `abandoned_drain_after_sigterm_removes_only_copies`.
- **Cause:** Every stop of a node counted as normal.
- **Fix:** Without a handover, the node saves its blocks and exits with a code for which the launcher keeps the directory and the command fails.
- **Failed attempts:** None.
- **Cost:** Stopping the last nodes of a running cluster leaves their temporary directories.
- **Test:** `test_node_without_receivers_keeps_its_temporary_directory`.

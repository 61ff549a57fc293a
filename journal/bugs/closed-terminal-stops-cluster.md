# One node's crash stopped the cluster if stderr was unwritable

- **Found by:** fourth operator test.
- **Symptom:** After a logout, it stopped every server and deleted a temporary cluster's data
  (`node_crash_with_closed_terminal_stops_cluster`).
- **Cause:** The `OSError` from printing the node's log ended the command.
- **Fix:** The report ignores write errors.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_unwritable_stderr_does_not_end_the_wait_for_servers`.

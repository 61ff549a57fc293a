# A kill during the final save was not reported

- **Found by:** fourth operator test.
- **Symptom:** `close()` returned, or the command exited with status 0, and committed arrays were lost
  (`node_killed_during_final_save_is_not_reported`).
- **Cause:** Only a node's own exit codes for a failed save or handover counted. The exit of the interpreter reported nothing at all.
- **Fix:** A node that dies during the stop, or after it has marked the start of its save, counts as a failed save. So does each node
  that had not saved when the launcher was killed during the stop. The exit calls `close()`, and has status 1 if that raises
  (`failed_save_at_exit_is_silent`).
- **Failed attempts:** At first the exit failed even if other nodes had saved every block (`exit_fails_although_other_copies_were_saved`),
  and then still with a host name, whose lookup needed a thread (`exit_with_host_name_fails_despite_saved_copies`).
- **Cost:** Each epoch resets the confirmation of the copies, so `close()` with a data directory waits up to 3 s for it.
- **Test:** `tests/integration/test_stop_failures.py`.

# A kill during the final save was not reported

- **Found by:** fourth operator test.
- **Symptom:** `close()` returned, or the command exited with status 0, and committed arrays were lost
  (`node_killed_during_final_save_is_not_reported`).
- **Cause:** Only a node's own exit codes for a failed save or handover counted. The exit of the interpreter reported nothing at all.
- **Fix:** A node that dies during the stop, or after it has marked the start of its save, counts as a failed save. So does each node
  that had not saved when the launcher was killed during the stop. An exit without `close()` prints any failed save and has status 1
  (`failed_save_at_exit_is_silent`).
- **Failed attempts:** None.
- **Cost:** Each epoch resets the confirmation of the copies, so `close()` with a data directory waits up to 3 s for it.
- **Test:** `tests/integration/test_stop_failures.py`.

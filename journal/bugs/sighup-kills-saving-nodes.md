# The shutdown of a host killed the nodes before they saved

- **Found by:** third operator test.
- **Symptom:** SIGTERM followed by SIGHUP to every process, as systemd sends to a login session, lost committed arrays
  (`host_shutdown_kills_nodes_before_they_save`).
- **Cause:** Only the launcher handled SIGHUP.
- **Fix:** Nodes and coordinators treat SIGHUP like SIGTERM.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_sighup_after_sigterm_does_not_end_the_final_save`.

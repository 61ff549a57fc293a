# SIGTERM to all processes hid a failed save

- **Found by:** test of the last cluster fixes.
- **Symptom:** `LocalCluster.close()` returned silently although no node had saved its blocks
  (`sigterm_to_all_processes_hides_failed_save`).
- **Cause:** A stopping launcher answers no request, and only sends the exit codes of the nodes. A request in progress discarded that
  packet. If the request was interrupted, `close()` got `ECONNRESET` before the packet, and read no further.
- **Fix:** Every reader keeps the exit codes, and `close()` clears the socket's error first.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_close_reports_a_failed_save_after_sigterm_of_the_launcher`.

# A copy at other coordinator addresses changed the original cluster

- **Found by:** fourth operator test.
- **Symptom:** With other addresses in its connection file, a restored copy started, and its client deleted an array of the running
  original (`restored_copy_on_new_ports_writes_to_original`). Without the original, the start timed out.
- **Cause:** The log stores the replicas' addresses. A replica that was not among them redirected every client there.
- **Fix:** A coordinator refuses to start if its log has neither its address nor one of the connection file. The manual states the
  requirement. Moving all replicas at once is not supported.
- **Failed attempts:** Naming the stored addresses in the timeout error left the redirection.
- **Cost:** None.
- **Test:** `test_start_at_other_coordinator_addresses_names_the_stored_ones`.

# A repeated `--replace` stopped its coordinator

- **Found by:** code review, and third operator test.
- **Symptom:** When a service manager repeated the command after a reboot, it started no nodes until there was a leader, and
  failed after 60 s without one.
- **Cause:** The command sent the request again, although the replacement was complete.
- **Fix:** A file in the coordinator's directory records the replaced address, and the command then only starts the servers.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_replacement_inherits_replicas_and_can_be_repeated`.

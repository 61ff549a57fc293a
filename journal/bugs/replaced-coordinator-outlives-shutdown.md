# A replaced coordinator keeps running after `reorder down` (open)

- **Found by:** an unconfirmed lead, reproduced with four `reorder coordinator` commands.
- **Symptom:** After `--replace` of a coordinator that still runs, `reorder down` stops every other server, including the node of that
  command. The old coordinator and its command stay until they get SIGTERM. Nothing is lost.
- **Cause:** The notice of a shutdown goes to the replicas of the present configuration, and a removed replica does not exit by itself.
- **Fix:** None. It needs a message that tells a replica of its removal, which changes the consensus protocol.
- **Failed attempts:** None. A notice to former addresses was rejected untried: a restored copy of the cluster has the same
  credentials, may run at those addresses, and would be shut down too.
- **Cost:** None.
- **Test:** `tests/known_issues/test_replaced_coordinator.py`, an expected failure.

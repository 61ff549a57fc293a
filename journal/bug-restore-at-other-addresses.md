# A restore at other coordinator addresses failed without naming the cause

- **Found by:** a lead of an operator test.
- **Symptom:** With other addresses in the connection file, the start timed out with "have no leader". Nothing was lost.
- **Cause:** The log stores the replicas' addresses, and a replica that is not among them never starts an election.
- **Fix:** The error names the stored addresses, and the manual states the requirement. Moving all replicas at once is not supported.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_start_at_other_coordinator_addresses_names_the_stored_ones`.

# After an upgrade, an early client was rejected

- **Found by:** core leads
- **Symptom:** `upgrade_rejects_client_before_nodes_join`.
- **Cause:** The client was compared with the recorded members of the previous run.
- **Fix:** It is compared with the running nodes, or else with the coordinator.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_client_is_not_compared_with_the_members_of_a_previous_release`.

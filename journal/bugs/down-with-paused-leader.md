# `reorder down` left the nodes running if the leader was paused

- **Found by:** code review.
- **Symptom:** The followers accepted the request and exited. The nodes and `reorder up` kept running.
- **Cause:** Only the leader told the nodes, and `reorder up` waited for all three coordinators.
- **Fix:** Every coordinator tells the members and its clients. `reorder up` ends once most of its coordinators have stopped.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_shutdown_reaches_the_clients_of_a_paused_leader`, `test_down_stops_a_cluster_whose_leader_is_paused`.

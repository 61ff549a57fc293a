# A new cluster took the port of one that was restarting

- **Found by:** CI, in `test_one_fault_during_a_drain_or_an_orderly_stop_loses_nothing[2]`.
- **Symptom:** A restart on a data directory raised `cannot listen on host=127.0.0.1, port=31206: Address already in use`.
- **Cause:** Each cluster drew its ports at random from 12,768, and nothing holds a port between a stop and a restart unless a closed
  connection is in `TIME_WAIT`. After 12 stops, 3 of the 36 ports were available to another cluster, and none had a listener of its own
  cluster. The log does not show which process had the port, so a parallel test's cluster is inferred.
- **Fix:** The clock selects the port, so the clusters of one host select each at most once in 255 s. The failed test is unchanged.
- **Still open:** An older cluster, or any other program, can collide as before. The record stores the addresses, so a restart would
  have to replace a coordinator. That was not attempted, because the present error loses nothing.
- **Cost:** A new local cluster starts 40 ms later, and one host reserves at most 50 ports per second.
- **Test:** `test_released_port_is_not_selected_again_within_four_minutes`; open: `tests/known_issues/test_occupied_port.py`.

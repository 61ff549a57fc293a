# A drain succeeded without a handover

- **Found by:** operator test, core leads, core test
- **Symptom:** `drain_succeeds_after_eviction`, `drain_ends_when_receivers_pause`, `concurrent_drains_stop_all_nodes`, `drain_without_capacity_makes_arrays_unreadable`.
- **Cause:** Any departure counted as success, a lack of receivers as a stop of the cluster, and a request only from the next heartbeat. No drain could be undone.
- **Fix:** The leader keeps the request itself, and the record names completed drains. An evicted node joins again. A failed `reorder drain` returns the shards.
- **Failed attempts:** None.
- **Cost:** A drain fails when a leaving node is evicted, or when its timeout expires. A change of leader cancels a drain whose command was interrupted.
- **Test:** `tests/simulation/test_coordinator_handover.py`, `test_drain_without_space_is_cancelled`.

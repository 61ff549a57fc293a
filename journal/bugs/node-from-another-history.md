# Nodes from another history were accepted

- **Found by:** operator test, earlier records
- **Symptom:** `late_node_after_restore_gives_wrong_values`, `rebootstrap_gives_wrong_values`, `old_coordinator_disks_lose_commit`, `rolled_back_coordinator_disk_votes`, `renamed_node_directories_are_deleted`.
- **Cause:** Epochs, and so block keys, repeat after a restore or a bootstrap. A directory did not name its node.
- **Fix:** Each leader adds a random token to its epochs. A node stores its id and the last position that it has seen, and the leader rejects a position that its record lacks.
- **Failed attempts:** None.
- **Cost:** Log format 4, a new wire protocol, and one synchronous write per node and epoch. A partial restore, or a backup copied during commits, is refused. A rollback is detected, not prevented, and only by a process that has seen the later state, which takes up to one heartbeat.
- **Test:** `tests/simulation/test_coordinator_history.py`, `tests/integration/test_restarts.py`.

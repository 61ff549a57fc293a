# A returning node repeated running and finished tasks

- **Found by:** fault histories.
- **Symptom:** A task ran on two nodes at once, and finished slow tiles ran again (`node_restart_runs_effect_task_twice_at_once`,
  `node_restart_repeats_finished_slow_tiles`).
- **Cause:** A new primary asked only the primaries of its own previous view for results, and a new process has none.
- **Fix:** Without the view of the previous epoch, it asks all present and former holders.
- **Failed attempts:** None.
- **Cost:** One round trip before the node's first task.
- **Test:** `tests/simulation/test_stale_effects.py`, `tests/faults/test_effect_order.py`.

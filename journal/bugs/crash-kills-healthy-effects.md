# A crash killed the tasks with effects on healthy nodes

- **Found by:** core leads.
- **Symptom:** On non-loopback addresses, all running tiles started again (`crash_kills_effect_tasks_on_healthy_nodes`).
- **Cause:** The replay waited 4 s for the lost node's lease, and a detached task only 2 s for the replay.
- **Fix:** While its driver is attached, such a task waits for the replay or for `StopEffects`.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/simulation/test_stale_effects.py`.

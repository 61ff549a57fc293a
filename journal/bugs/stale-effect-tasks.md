# A stale task with effects overwrote later output

- **Found by:** core leads, earlier records, fault histories.
- **Symptom:** A task of a failed, cancelled or replayed launch, or of a dead client, wrote after later launches had committed
  (`cancelled_task_overwrites_later_committed_file`, `squashed_task_writes_after_the_error`,
  `stale_run_overwrites_later_launch_after_node_returns`, `task_of_dead_client_overwrites_file_of_next_client`).
- **Cause:** Timers ended such tasks, and nothing waited for them.
- **Fix:** Every member confirms `StopEffects` once its stale tasks have exited. Errors, `cancel()`, Ctrl-C, the retirement of a
  replay and a client's first launch with effects wait for that, and for former leases.
- **Failed attempts:** None.
- **Cost:** One round trip in each case. With a silent node, the error waits for its eviction.
- **Test:** `tests/simulation/test_stale_effects.py`, `tests/faults/test_effect_order.py`.

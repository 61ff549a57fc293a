# The results of ro.map accumulated on a node's heap

- **Found by:** core test.
- **Symptom:** A node of 256 MiB took 1 GiB (`map_results_exceed_memory_limit_of_node`).
- **Cause:** A block's results were reported only when the whole block had finished.
- **Fix:** A task stops after 16 MiB of results, subtasks are sized by their bytes, and their results leave at once. No task
  starts while 64 MiB wait for the driver.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_node_budgets.py`.

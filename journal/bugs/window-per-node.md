# The window was bounded only for the whole cluster

- **Found by:** core test, fault histories.
- **Symptom:** A loop of row writes filled one node (`loop_of_row_writes_fills_one_node`), and uploads filled the client
  (`uploads_in_window_exhaust_client_memory`).
- **Cause:** The only bound in bytes was a quarter of all memory.
- **Fix:** One block per output may take half of the smallest arena, and uploads 256 MiB.
- **Failed attempts:** None.
- **Cost:** Such loops wait sooner.
- **Test:** `tests/integration/test_node_budgets.py`.

# A result could not be read on a nearly full cluster

- **Found by:** client leads.
- **Symptom:** See `grouped_cumsum_fills_cluster_and_cannot_be_read`.
- **Cause:** A read stores slabs of whole tiles, and one tile exceeded the free storage.
- **Fix:** The read splits such tiles.
- **Failed attempts:** None.
- **Cost:** It then decodes or computes them more than once.
- **Test:** `tests/integration/test_node_budgets.py`.

# Small results filled one pair of nodes

- **Found by:** core test.
- **Symptom:** The cluster was full at 18% of its capacity (`small_results_fill_one_pair_of_nodes`).
- **Cause:** A result of few blocks always went to the shard of its operand.
- **Fix:** The driver finds the members that hold much more than their share, and planning avoids their shards.
- **Failed attempts:** None.
- **Cost:** The moved results read their operands remotely.
- **Test:** `tests/integration/test_node_budgets.py`.

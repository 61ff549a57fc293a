# A broadcast NumPy array was uploaded in full

- **Found by:** public reports.
- **Symptom:** A template of 1.2 GB was refused (`broadcast_template_is_uploaded`).
- **Cause:** Only operands kept their zero strides, and `asarray` did not.
- **Fix:** `asarray` loads a large array like an operand.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_node_budgets.py`.

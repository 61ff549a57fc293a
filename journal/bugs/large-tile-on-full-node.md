# A large tile took a full node above its memory limit

- **Found by:** earlier records.
- **Symptom:** See `node_exceeds_memory_limit`.
- **Cause:** One task could always start, even if no block could move to disk.
- **Fix:** A function is refused if two copies of a stored tile do not fit because other blocks fill the arena and the disk.
- **Failed attempts:** None.
- **Cost:** A function with fewer temporaries is refused too.
- **Test:** `tests/integration/test_node_budgets.py`.

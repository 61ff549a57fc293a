# Shared blocks counted once per version

- **Found by:** core test.
- **Symptom:** After a snapshot and one write, every launch was refused (`shared_blocks_counted_twice_refuse_launches`).
- **Cause:** The driver added the whole size of each version.
- **Fix:** `driver/core/storage_usage.py` tracks the blocks that partial writes share. The catalog does not record this, so a
  later client counts such versions in full.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_node_budgets.py`.

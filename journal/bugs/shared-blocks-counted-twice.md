# Shared blocks counted once per version

- **Found by:** core test.
- **Symptom:** After a snapshot and one write, every launch was refused (`shared_blocks_counted_twice_refuse_launches`).
- **Cause:** The driver added the whole size of each version.
- **Fix:** `driver/core/storage_usage.py` tracks the blocks that partial writes share. Each cut that changes the sharing records it in
  the binding `payload/shared-blocks`, from which a later client starts.
- **Failed attempts:** Without that binding, a later client counted such versions in full.
- **Cost:** One more binding while committed versions share blocks, of a few bytes per written block. Sharing that an earlier release
  committed is not recorded.
- **Test:** `tests/integration/test_node_budgets.py`, `test_later_client_counts_shared_blocks_once`.

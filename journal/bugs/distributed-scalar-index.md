# A write through x[k] was lost for a distributed k

- **Found by:** client test
- **Symptom:** `write_through_distributed_scalar_index_is_lost`.
- **Cause:** A 0-dimensional `Array` was an advanced index, so the result was a copy.
- **Fix:** If the result has axes, the index is read and the result is a view.
- **Failed attempts:** None.
- **Cost:** Such a selection is a sync point.
- **Test:** `tests/integration/test_aliasing.py`: `test_distributed_scalar_index_gives_a_view`.

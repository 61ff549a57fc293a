# `close()` freed a successor with Python objects

- **Found by:** the third test of the driver's fixes.
- **Symptom:** After `x = map_blocks(f, x[:2], dtype=object)` of a saved `x` and `close()`, neither value stayed.
- **Cause:** Tasks send such results to the client, which `Lineage` did not count as a read.
- **Fix:** A stage that sends its outputs counts as a read of its operands.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_close_keeps_a_successor_that_has_python_objects`.

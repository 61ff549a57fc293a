# An assignment to shape corrupted the array

- **Found by:** client test
- **Symptom:** `shape_assignment_corrupts_array`.
- **Cause:** `shape` and `dtype` were writable slots.
- **Fix:** They are read-only properties.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_aliasing.py`: `test_metadata_is_read_only`.

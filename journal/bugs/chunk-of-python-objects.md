# chunk() aliased variables of Python objects

- **Found by:** array test
- **Symptom:** `chunk_aliases_object_variables`.
- **Cause:** `create_from_array` returned the same NumPy array.
- **Fix:** It returns a copy.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_value_conversions.py`: `test_chunk_copies_python_objects`.

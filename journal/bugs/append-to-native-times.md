# The refusal of an append to native times named no cause

- **Found by:** third client test, as a lead.
- **Symptom:** "has dtype=datetime64[s], but the store has dtype=datetime64[s]".
- **Cause:** The array was created with zarr-python's own time type. xarray encodes times as numbers with units, which such an array lacks.
- **Fix:** The message says so. The refusal stays, since the numbers would be read as other times.
- **Failed attempts:** Accepting an equal dtype failed at the later check of the encoded values, which are integers.
- **Cost:** None.
- **Test:** `tests/integration/test_stored_values.py`: `test_append_to_native_times_names_the_cause`.

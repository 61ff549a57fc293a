# str.split raised for chunked strings

- **Found by:** client leads
- **Symptom:** `ValueError` from `.str.split(dim)` and `.str.rsplit(dim)`.
- **Cause:** xarray declares one part too few for the new dimension.
- **Fix:** The strings are split in the client, which holds the intermediate Python objects in any case.
- **Failed attempts:** None.
- **Cost:** The strings are gathered.
- **Test:** `tests/integration/test_value_conversions.py`: `test_split_of_chunked_strings`.

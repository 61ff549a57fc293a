# A loop over the rows of an opened array wrote to copies

- **Found by:** client leads
- **Symptom:** `for row in ds.t.data: row += 1` did nothing.
- **Cause:** Iteration used indexing, which copies from an opened, unwritten variable.
- **Fix:** Iteration yields views, which leave a shared register together with their array.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_aliasing.py`: `test_rows_of_an_opened_array_are_aliases`.

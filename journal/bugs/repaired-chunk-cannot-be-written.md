# A corrupt chunk could not be overwritten from the array that had repaired it

- **Found by:** the fourth connector test (`repaired_chunk_cannot_be_written_back`).
- **Symptom:** After `ds["t"][region] = value`, the write of that region to the store raised `CorruptSourceError`. After a failed `Dataset.mean()`, it did so even without the dataset.
- **Cause:** The write first loads the changed chunks that live arrays read, and counted those below an assignment. In the second case the latest fault kept the arrays.
- **Fix:** Changed elements that one assignment covers are not loaded. The note of the error names `release()`.
- **Failed attempts:** None.
- **Cost:** None. Regions of separate assignments must be written one by one.
- **Test:** `tests/integration/test_repaired_chunks.py`

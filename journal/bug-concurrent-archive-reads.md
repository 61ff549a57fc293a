# Concurrent reads of a zip:: or tar:: URL failed or gave wrong values

- **Found by:** the test of the fixes (`zip_url_with_many_chunks_counts_as_changed`). The search for the same mistake found the case of tar.
- **Symptom:** An unchanged `zip::` store with thousands of chunks raised `SourceChangedError` in 4 of 30 reads. A `tar::` store without compression gave the bytes of other chunks, as with zarr-python alone.
- **Cause:** fsspec publishes its index of the members before it is complete. The members of a tar archive share one file offset without a lock.
- **Fix:** The event loop builds the index before a thread reads, and reads of a tar archive hold a lock.
  Reads that zarr-python makes itself, as for a coordinate or without `chunks=`, do not take that lock.
- **Failed attempts:** None.
- **Cost:** A task reads one member of a tar archive at a time.
- **Test:** `tests/integration/test_archive_urls.py`, with an expected failure for the reads without the lock.

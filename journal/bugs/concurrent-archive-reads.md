# Concurrent reads of a zip:: or tar:: URL failed or gave wrong values

- **Found by:** the test of the fixes (`zip_url_with_many_chunks_counts_as_changed`). The search for the same mistake found the case of tar.
- **Symptom:** An unchanged `zip::` store with thousands of chunks raised `SourceChangedError` in 4 of 30 reads. A `tar::` store without compression gave the bytes of other chunks, as with zarr-python alone.
- **Cause:** fsspec publishes its index of the members before it is complete. The members of a tar archive share one file offset without a lock.
- **Fix:** The event loop builds the index before a thread reads. fsspec's tar file system is patched, so that each member has its own
  offset, and seeks and reads under a lock. Both file systems build their index under that lock, which also covers a cache above them
  (`cached_zip_counts_as_changed`; 20 of 25 first reads of 4,000 members failed) and zarr-python's own reads.
- **Failed attempts:** A lock in the store client missed zarr-python's own reads (`tar_url_gives_wrong_coordinates`: 8 of 10 openings) and
  caches (`cached_or_unconsolidated_tar_is_misread`). The first version of the patch missed executors, which unpickle their store client.
- **Cost:** A process reads one member of a tar archive at a time.
- **Test:** `tests/integration/test_archive_urls.py`.

# A store whose bytes differ at each read raises `SourceChangedError` (open)

- **Found by:** the review of the fix in [bug-digest-of-gzip-header.md](bug-digest-of-gzip-header.md).
- **Symptom:** A read of an array of up to 16 MiB raises if its custom `Store` returns other bytes for the same values, other than by a gzip header.
- **Cause:** Such a store has no versions, so a change is detected by a digest of each encoded chunk.
- **Fix:** None yet. The digest would have to cover the decoded values. Load the array with zarr and call `ro.asarray`.
- **Failed attempts:** None was made. Removing the digest would let a changed store give wrong values.
- **Cost:** None.
- **Test:** `test_store_whose_bytes_differ_at_each_read_is_unchanged` is an expected failure.

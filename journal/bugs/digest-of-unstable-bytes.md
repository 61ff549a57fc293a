# A store whose bytes differ at each read raised `SourceChangedError`

- **Found by:** the review of the fix in [bug-digest-of-gzip-header.md](digest-of-gzip-header.md).
- **Symptom:** A read of an array of up to 16 MiB raised if its custom `Store` returned other bytes for the same values, other than by a gzip header.
- **Cause:** Such a store has no versions, so a change was detected by a digest of each encoded chunk.
- **Fix:** The digest covers the decoded values, which replaces the special case for gzip. A shard, which is read by ranges, and a dtype that may have padding keep the digest of their bytes.
- **Failed attempts:** None.
- **Cost:** Opening decodes such an array, and each read decodes a chunk twice.
- **Test:** `test_store_whose_bytes_differ_at_each_read_is_unchanged`

# A store that compresses chunks on demand raised `SourceChangedError`

- **Found by:** the third test of the file fixes.
- **Symptom:** Every read of a custom `Store` that calls `gzip.compress` for each request raised, although no value had changed.
- **Cause:** The digest of a chunk covered the gzip header, which holds the time.
- **Fix:** The digest of a gzip stream is that of its contents. This was later extended to every codec: see [bug-digest-of-unstable-bytes.md](digest-of-unstable-bytes.md).
- **Failed attempts:** None.
- **Cost:** Such a chunk is decompressed twice, in arrays of up to 16 MiB.
- **Test:** `test_store_that_encodes_on_demand_is_unchanged`.

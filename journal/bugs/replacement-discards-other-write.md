# A replacement discarded the append of another program

- **Found by:** a test of the connectors.
- **Symptom:** `mode="w"` and a concurrent append both returned, and the appended step was gone. It needed Zarr 2 or
  unconsolidated metadata.
- **Cause:** Only the keys that were read before the replacement were compared, which is the root's document. S3 compared a
  listing, but took it after the client's own writes, and not at all without multipart uploads.
- **Fix:** The overlay has every staging area list a prefix at the moment at which it is replaced, and publication compares that
  with a second listing under the lock, in one function.
- **Failed attempts:** None.
- **Cost:** Two listings of a replaced directory, with one `lstat` per file. Readers wait during the second.
- **Test:** `test_replacement_keeps_the_write_of_another_program`,
  `test_replacement_through_the_client_keeps_the_append_of_another_thread`, `test_replacement_keeps_the_append_of_another_tool`.

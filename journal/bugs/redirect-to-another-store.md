# After a redirect changed its target, an array had the values of the other store

- **Found by:** a lead about ETags behind a redirect.
- **Symptom:** `/latest` began to redirect to a store that had been written before the opening. The array took its values without an error.
- **Cause:** Only the ETag of the metadata detected such a store. An ETag that depends on the contents, as on S3, is equal for two arrays of one shape.
  The ETags of the chunks were requested at opening, and then discarded.
- **Fix:** They are kept and compared, and so is the modification time of the metadata. In a fully probed array, a chunk that was never written also no longer
  raises `SourceChangedError` after an append.
- **Still open:** In an array of over 1,024 chunks, a store with equal metadata times and an equal first 64 chunks is not detected, and an absent chunk raises after an append,
  since a replacement that omits the chunk looks the same. Both need a request per chunk at opening: see [bug-http-versions.md](http-versions.md). Both are expected failures.
- **Failed attempts:** None.
- **Cost:** One more request per read, and one per probed chunk that is read. Mirrors that give the metadata different times raise.
- **Test:** `tests/integration/test_http_versions.py`

# A codec that the program registers cannot be used in a shard (open)

- **Found by:** the fix of [the constants of codecs](constants-of-user-codecs.md), which did not cause it.
- **Symptom:** Reading or writing the array raises `UnknownCodecError` at its line.
- **Cause:** zarr-python pickles the codecs of a shard by name, and an executor has not registered that name.
- **Fix:** None. Without shards, the codec travels as an object.
- **Failed attempts:** None was made. Pickling the inner codecs as objects would change the stored description of a source,
  which `stored_sources.py` converts, also for the codecs of entry points, which work.
- **Cost:** None.
- **Test:** `tests/known_issues/test_sharded_codecs.py`, an expected failure.

# A codec that the program registers could not be used in a shard

- **Found by:** the fix of [the constants of codecs](constants-of-user-codecs.md), which did not cause it.
- **Symptom:** Reading or writing the array raises `UnknownCodecError` at its line.
- **Cause:** zarr-python pickles the codecs of a shard by name, and an executor has not registered that name.
- **Fix:** The inner codecs of a shard are pickled as objects if one of them is the user's own.
- **Failed attempts:** None. Doing that for every codec would change the stored descriptions of sources with the codecs of entry points.
- **Cost:** None.
- **Test:** `tests/integration/test_sharded_codecs.py`.

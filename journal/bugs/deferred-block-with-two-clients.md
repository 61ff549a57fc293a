# A deferred block waited only for the latest client

- **Found by:** client leads
- **Symptom:** The error of a launch on an older client arrived after the block
  (`deferred_block_does_not_wait_for_older_client`).
- **Cause:** The block deferred the launches of every client, but waited for `get_session()` alone.
- **Fix:** Each launch registers its client with the active blocks.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `test_deferred_block_waits_for_an_older_client`.

# A refused node had already renamed its segments

- **Found by:** test of the cluster fixes
- **Symptom:** `second_upgrade_after_rollback_hides_durable_segments`.
- **Cause:** The fix for restores renamed segments at the start, on the word of a stale identity file.
- **Fix:** The store only ignores them until the node has its first view.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_segments_that_are_newer_than_the_identity_are_kept_but_not_used`.

# A delete marker could hide a chunk of an update

- **Found by:** reading the code against the order of versions on S3. It was simulated, and not run on a versioned bucket.
- **Symptom:** An update returns, and one of its new chunks reads as the fill value.
- **Cause:** S3 ranks an upload by its beginning. The key was absent before the upload and at the commit, so a deletion in between was not seen.
- **Fix:** An update of an existing store checks that each completed upload has an object, before it changes anything old. If not, the plan is undone.
- **Failed attempts:** None.
- **Cost:** One HEAD request for each new chunk of an update. A new store is not checked.
- **Test:** `test_update_is_discarded_if_a_delete_marker_outranks_an_upload`.

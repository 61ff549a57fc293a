# An update through the client ended an array's durability

- **Found by:** earlier records.
- **Symptom:** After `x = ro.asarray(f(x.compute()))` on a durable `x`, `close()` freed the new array and a full disk left it
  unsaved, if its shape had changed or another launch preceded the drop.
- **Cause:** The lineage of a version ended at a read, and an upload had no ancestor.
- **Fix:** `driver/core/lineage.py` records the durable arrays that the client has read, directly or through a result. Every later
  upload, and whatever is computed and stored from it, succeeds them.
- **Failed attempts:** None.
- **Cost:** An unrelated upload is also saved when such an array is dropped. It then outlasts `close()`, and on a full disk the
  drop raises `ClusterMemoryError` once.
- **Test:** `test_close_keeps_an_update_through_the_client_that_changes_the_shape`,
  `test_update_through_the_client_that_does_not_fit_on_disk_is_rolled_back`.

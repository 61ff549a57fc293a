# A large opened variable could not be published again under its name

- **Found by:** the third test of the client's fixes.
- **Symptom:** The second `publish` raised `ClusterMemoryError` if two copies did not fit in the cluster.
- **Cause:** The stored copy did not record that it came from the same opening, so the call was refused like any replacement that fits only in place of the old value.
- **Fix:** The client records the expression of each such copy, and publishes the copy again while it is still published. Another opening, or a changed array, is still a replacement.
- **Failed attempts:** Freeing the old value first lost both values if the file changed: see [bug-failed-publish-replaces-name.md](failed-publish-replaces-name.md).
- **Cost:** None.
- **Test:** `test_large_variable_can_be_published_again_under_its_name`

# A large opened variable cannot be published again under its name (open)

- **Found by:** the third test of the client's fixes.
- **Symptom:** The second `publish` raises `ClusterMemoryError` if two copies do not fit in the cluster.
- **Cause:** The stored copy does not record that it came from the same opening, so the call is refused like any replacement that fits only in place of the old value.
- **Fix:** None yet. Call `unpublish` first.
- **Failed attempts:** Freeing the old value first lost both values if the file changed: see [bug-failed-publish-replaces-name.md](bug-failed-publish-replaces-name.md). That was worse, so the refusal stays.
- **Cost:** None.
- **Test:** `test_large_variable_can_be_published_again_under_its_name` is an expected failure.

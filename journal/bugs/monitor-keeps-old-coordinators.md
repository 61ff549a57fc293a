# `reorder metrics` and `status --watch` kept old coordinator addresses

- **Found by:** earlier records, as a lead
- **Symptom:** Once every coordinator had been replaced, they reported a running cluster as down.
- **Cause:** Each poll began with the addresses of the connection file.
- **Fix:** Each poll takes the addresses from the previous status.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_watch_follows_replaced_coordinators`.

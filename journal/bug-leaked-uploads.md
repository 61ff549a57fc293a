# The multipart uploads of a dead node stay (open)

**Found by:** earlier records (`killed_node_leaks_multipart_uploads`).

**Symptom:** Invisible, billed parts remain after a write to S3 during which a node died. No value is affected.

**Cause:** A task can record the id of an upload only after it has created the upload.

**Fix:** None yet; there was no time. S3's listing of uploads shows no metadata, so aborting every other upload of a written key would discard the write of a concurrent program. It may be safe while the staging area shows no other attempt.

**Test:** `tests/integration/stores/test_known_issues.py`, as an expected failure.

# The multipart uploads of a dead node stay

**Found by:** earlier records (`killed_node_leaks_multipart_uploads`).

**Symptom:** Invisible, billed parts remain after a write to S3 during which a node died. No value is affected.

**Cause:** A task can record the id of an upload only after it has created the upload.

**Fix:** The listing that confirms a write's uploads also yields the other uploads to the same keys. They are aborted after the publication, if the cluster's epoch changed during the write and no staging area of the store, or of a group above or below it, holds an object. Otherwise they may be a concurrent writer's, and are left to the bucket's lifecycle rule.

**Still open:** They also stay if the write fails or overlaps another, if only an executor died, or if the service does not list uploads by prefix or refuses the abort. S3 chooses the id, and its listing
shows no metadata, so nothing tells an unrecorded upload from another tool's. The test has expected failures for the failed write, the overlap and the dead executor.

**Failed attempts:** At first every write aborted them, and with them the live upload of another tool, as the third test of the file fixes found (`write_aborts_live_upload_of_other_tool`).

**Cost:** One listing per level of the store, only if there are such uploads. If a node dies or joins during the write, another tool's concurrent multipart upload of the same chunk fails with an error.

**Test:** `tests/integration/stores/test_orphaned_uploads.py`

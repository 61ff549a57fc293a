# A reader destroyed the old store of a plan whose uploads had expired

- **Found by:** a test against the documented rules of S3.
- **Symptom:** After an interrupted overwrite and the expiry of its uploads, the next opening replaced `zarr.json` with the
  placeholder, deleted old chunks and then raised. The repair that the error prescribed left the claim of the lock, so the error
  recurred. With SSE-KMS, a part that took effect after its own retry gave `InvalidPart` after the commit, with the same loss.
- **Cause:** The plan destroyed old objects while the new ones existed only as multipart uploads, which the service may abort or
  refuse.
- **Fix:** An upload only creates an object, and uploads come first. A plan that has lost one is undone. A recovery confirms every
  staged object before its first change. After `InvalidPart` the present ETags of the parts are used. The error names the whole
  staging prefix. See [the decision](../decisions/expiring-uploads.md).
- **Failed attempts:** None was built. Confirming the uploads before a recovery is not enough: after half of the completions,
  neither store exists.
- **Cost:** The service copies each chunk that replaces an object, and a versioned bucket keeps the staged version too.
- **Test:** `tests/integration/stores/test_publication_steps.py`;
  `test_upload_is_completed_after_a_late_request_has_changed_the_etag_of_a_part`.

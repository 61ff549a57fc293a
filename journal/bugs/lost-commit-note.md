# An error of the clean-up replaced the note that a write may have committed

**Found by:** connector test

**Symptom:** A retried append appended twice (`s3_error_after_commit_lacks_its_note`).

**Cause:** `close` made requests in a `finally` block.

**Fix:** Its errors are suppressed while another error propagates.

**Failed attempts:** None.

**Cost:** None.

**Test:** `tests/integration/stores/test_other_writers.py`

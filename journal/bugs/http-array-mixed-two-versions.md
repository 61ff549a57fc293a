# An array on HTTP, or in a bucket without chunks, mixed two versions

- **Found by:** test of recorded bugs
- **Symptom:** The last step minus the first was 1, and 0 in each version. A dataset in a bucket labelled new values with its old days.
- **Cause:** A chunk was fixed only at its first read, and a variable at its first `.chunk()`.
- **Fix:** [Validators and samples](../decisions/http-validators.md).
- **Failed attempts:** None; the decision lists the rejected options.
- **Cost:** Up to 257 small requests per opened array.
- **Test:** `tests/integration/test_http_validators.py`; `tests/integration/stores/test_later_chunking.py`: `test_update_by_another_program_is_detected`.

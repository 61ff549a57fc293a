# Every repetition of a broadcast was uploaded

- **Found by:** public reports
- **Symptom:** `broadcast_template_is_uploaded`.
- **Cause:** Only operands, and not `asarray`, recognized zero strides.
- **Fix:** Both use one function.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_value_conversions.py`: `test_broadcast_that_does_not_fit_is_uploaded_once`.

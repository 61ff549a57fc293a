# An outage at opening makes an unwritten chunk unreadable (open)

- **Found by:** the test of the fixes (`outage_at_opening_refuses_absent_chunk`).
- **Symptom:** After a 503 at opening for a chunk that was never written, its reads raise `OSError` until the array is opened again.
- **Cause:** A chunk whose probe fails counts as present (`outage-counts-as-removal.md`).
- **Fix:** None exists at the read: a 503 and then a 404 are also the responses for a chunk that was removed after the opening, whose fill value would be wrong.
  Undoing the earlier fix is worse: it gives that wrong value, and refuses every existing chunk after such an outage.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_unwritten_chunk_may_be_unavailable_at_the_opening` (expected failure)

# A refused range made an intact chunk unreadable

**Found by:** connector test

**Symptom:** Selections from large Blosc chunks raised (`http_selection_requires_range_requests`, `icechunk_blosc_selection_reads_past_chunk`).

**Cause:** Range requests had no alternative.

**Fix:** After a failed range request, the object is read whole.

**Failed attempts:** None.

**Cost:** Such selections read whole chunks from those stores.

**Test:** `tests/integration/test_opened_versions.py`

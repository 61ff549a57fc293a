# Over HTTP, only a later modification time counted as a change

**Found by:** connector test; connector leads

**Symptom:** A store that was moved into place, or a server without times, gave new values (`http_replaced_store_is_not_detected`, `http_change_with_etag_only_is_not_detected`).

**Cause:** Versions were compared by order, and a missing time was 0.

**Fix:** The metadata's version must be equal, unless its time shows a later append. Without times, opening requests the ETag of every chunk.

**Failed attempts:** None.

**Cost:** One more request per read, and one per chunk at opening for a server without times.

**Test:** `tests/integration/test_opened_versions.py`

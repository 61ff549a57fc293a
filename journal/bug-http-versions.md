# Over HTTP, only a later modification time counted as a change

**Found by:** connector test; connector leads

**Symptom:** A store that was moved into place, or a server without times, gave new values (`http_replaced_store_is_not_detected`, `http_change_with_etag_only_is_not_detected`). A removed chunk read as the fill value (`removed_http_chunk_reads_as_fill_value`).

**Cause:** Versions were compared by order, and a missing time was 0.

**Fix:** The metadata's version must be equal, unless its time shows a later append. Without times, opening requests the ETag of every chunk. Otherwise it asks which of the first 64 chunks exist.

**Still open:** The removal of a later chunk. HTTP has no listing, and Zarr omits chunks of fill values, so only one request per chunk at opening can tell. That would be millions of requests to a public archive. The test has an expected failure for it.

**Failed attempts:** 256 probes, 128 at a time, made opening take 3 to 4 s on Python's HTTP server.

**Cost:** Up to 64 requests per array at opening. One more request per read, and one per chunk at opening for a server without times.

**Test:** `tests/integration/test_opened_versions.py`

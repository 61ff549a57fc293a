# Over HTTP, only a later modification time counted as a change

Release 0.5 replaces this fix: such a source is [pinned at its first read](../decisions/pinned-sources.md).

**Found by:** connector test; connector leads

**Symptom:** A store that was moved into place, or a server without times, gave new values (`http_replaced_store_is_not_detected`, `http_change_with_etag_only_is_not_detected`). A removed chunk read as the fill value (`removed_http_chunk_reads_as_fill_value`).

**Cause:** Versions were compared by order, and a missing time was 0.

**Fix:** The metadata's version must be equal, unless its time shows a later append. Without times, opening requests the ETag of every chunk. Otherwise it asks which chunks exist: all up to 1,024, and the first 64 of a larger array. For a bucket that cannot be listed, a complete probe keeps the versions too, because S3 may date an object by the start of its multipart upload.

**Still open:** The removal of a later chunk of such a larger array. HTTP has no listing, and Zarr omits chunks of fill values, so after the removal every response equals that of a store which never had the chunk. Only one request per chunk at opening can tell. That would be millions of requests to a public archive. The test has an expected failure for it.

**Failed attempts:** 256 probes, 128 at a time, made opening take 3 to 4 s on Python's HTTP server.

**Cost:** Up to 1,024 requests per array at opening: 5 variables of 1,000 chunks take 28 s instead of 5 s over plain HTTP with a latency of 50 ms (`http_opening_requests_every_chunk`). A limit per dataset would leave removals undetected again. One more request per read, and one per chunk at opening for a server without times.

**Test:** `tests/integration/test_opened_versions.py`

# Heartbeats queued behind large cuts and views

- **Found by:** fault histories
- **Symptom:** `large_commit_never_finishes_on_slow_link`, `large_catalog_prevents_connect_on_slow_link`.
- **Cause:** Only complete messages counted as a sign of life, and a cut was sent again every 2 s.
- **Fix:** Each 64 KiB that arrive between the client and the leader count as a heartbeat or its answer. The retry interval grows with the cut. A large view is not compressed again.
- **Failed attempts:** Counting bytes was not enough under load: the leader lost its term while it compressed the view, and each successor sent another.
- **Cost:** None.
- **Test:** `tests/faults/test_slow_client_link.py`.

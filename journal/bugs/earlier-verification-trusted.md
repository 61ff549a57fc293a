# An earlier verification of a segment was trusted

- **Found by:** core test, core leads
- **Symptom:** `corrupt_segment_read_by_executor_gives_wrong_values`, `corrupt_pinned_segment_is_served_to_peers`, `corrupt_segment_is_confirmed_as_durable`.
- **Cause:** Executors, pinned blocks and durable writes each remembered that a segment had been intact.
- **Fix:** All three caches are deleted. A damaged segment is written again from memory within the same request.
- **Failed attempts:** None.
- **Cost:** Each task and each lease hashes the whole segment that it reads.
- **Test:** `tests/unit/test_storage_faults.py`.

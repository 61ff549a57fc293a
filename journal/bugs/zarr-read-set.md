# A Zarr write did not validate everything that it had read

**Found by:** connector test; connector leads

**Symptom:** Concurrent writes all returned, and a group vanished from `.zmetadata`, a dimension got two lengths, or the store held half of each update (`zarr2_concurrent_group_writes_drop_a_group`, `zarr_append_misses_concurrent_new_variable`, `zarr_concurrent_updates_publish_a_mixture`).

**Cause:** The overlay recorded only the results of `get`. It also reads the target to skip a value that is already stored, and it lists groups.

**Fix:** The read behind a skipped value or a staged metadata key is recorded. After the lock is taken, a listed group is listed again, and a new array is a conflict if one of its dimensions has another length than this write gives it.

**Failed attempts:** Treating any new member as a conflict was rejected before coding: programs that add different variables in parallel work today. The first version never stored the listing, and the script still failed.

**Cost:** One listing per updated group. Two writers of one whole chunk now conflict if one of them writes the old values.

**Test:** `tests/integration/test_concurrent_writers.py`

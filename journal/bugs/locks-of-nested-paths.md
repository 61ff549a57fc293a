# Writers of a root and of its group held different locks

**Found by:** connector test; connector leads

**Symptom:** One of two appends was lost, and a killed client's plan overwrote a later write (`zarr_appends_by_root_and_group_path_lose_one`, `s3_appends_by_root_and_group_url_lose_one`, `s3_interrupted_plan_overwrites_later_write`).

**Cause:** The lock was derived from the path that the caller gave.

**Fix:** A writer takes its lock and then looks for those of the paths above it and of the nodes that it touches. The inner writer releases its lock and waits; the outer one waits with its lock. Readers wait for the same locks.

**Failed attempts:** One lock at the outermost Zarr root was rejected: the writer may lack permission there, it may be another mount, and the root changes when a parent group is created. The first version omitted the groups between the root and the written one on a file system. The test of the file fixes lost 7 of 349 appends that way (`appends_by_root_and_intermediate_group_lose_one`).

**Cost:** On an object store, one more round trip per write, of two requests per enclosing prefix and touched node.

**Test:** `test_writers_of_the_root_and_of_a_group_exclude_each_other` in `tests/integration/test_concurrent_writers.py` and `tests/integration/stores/test_other_writers.py`

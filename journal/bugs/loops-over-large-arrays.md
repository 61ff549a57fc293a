# Assignments visit every block, and long joins are refused (open)

**Found by.** the benchmark of map counts, and a test of loops over an archive.

**Symptom.** 1,000 assignments to a stored array of 4,375 blocks took the nodes 109 CPU-seconds. Joining 1,500 computed slices of an archive that does not fit raises `ClusterMemoryError`.

**Cause.** Each block that a partial write does not touch gets a second name, in a task of its own. The terms of a wide `Concatenate` count against `HARD_TERM_LIMIT`.

**Fix.** None. There was no time for an attempt. Keeping such assignments as patches would copy the array after every 128, which for blocks of 64 MB costs more than the names do.

**Test.** `tests/known_issues/test_many_operations.py`.

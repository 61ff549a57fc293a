# Long chains of spatial and temporal operations do not finish (open)

**Found by:** earlier records: `test_random_reuse_of_results_at_each_capacity` had been narrowed.

**Symptom:** With its four spatial operations restored, 7 of 24 programs of 16 lines exceed 50 s (seeds 2, 3, 5, 11, 20, 21 and 23). They are not refused either. On a loaded host, seeds 2, 5 and 20 later ended within 114 s, and seeds 3 and 11 did not within 200 s.

**Cause:** Not examined. The count is the same as before the bound on repeated work, so that bound probably misses halos that grow within one task.

**Fix:** None yet; there was no time.

**Test:** `test_random_reuse_with_spatial_operations`, as an expected failure.

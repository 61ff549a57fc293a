# Long chains of spatial and temporal operations did not finish

- **Found by:** earlier records: `test_random_reuse_of_results_at_each_capacity` had been narrowed.
- **Symptom:** With its four spatial operations restored, 7 of 24 programs of 16 lines exceeded 50 s, and were not refused.
- **Cause:** Nested graphs are evaluated again for each cell of the outer one. The bound on repeated work counted only elements, so it
  took 83 million evaluations of a dozen elements each (seed 3, 6,829 times its inputs) for a few seconds of work.
- **Fix:** Each evaluation of a term counts as 2^13 elements towards the threshold of 2^33 per executor. That is the measured 70 µs.
  The limit of 1,000 repetitions still counts elements, so tiny chunks alone refuse nothing.
- **Result:** All 24 programs end. Seeds 3 and 21 are refused, and the others give the stored result. At a load of 70 on 32 cores,
  seeds 11, 23, 21 and 20 took 297, 174, 123 and 100 s, because they repeat less than the limit for many lines. The tests run the other 20.
- **Failed attempts:** None.
- **Cost:** A launch with kernels is estimated twice if it is above the threshold.
- **Test:** `test_repeated_work_in_tiny_regions_is_refused`, which timed out before, and `test_random_reuse_with_spatial_operations`.

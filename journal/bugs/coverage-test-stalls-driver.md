# Lazy arithmetic stalled after assignments to bands of a large file

- **Found by:** the test of the file fixes (`iteration_after_band_assignments_stalls`).
- **Symptom:** After 18 assignments to a file with 136,000 chunks, each line of arithmetic took about 1 s in the driver.
- **Cause:** Since the fix of `covered-chunk-is-read.md`, each fold into a `Graph` tested which chunks of the whole array an
  `Overlay` covers, with a Python call for each chunk that patches share.
- **Fix:** A fold tests no coverage. `find_uncovered_regions` tests at most 256 shared chunks of a region separately.
- **Failed attempts:** None.
- **Cost:** A `Graph` reads covered chunks again, and a region above that limit reads its shared chunks.
- **Test:** `test_lazy_arithmetic_does_not_test_coverage` in `tests/integration/test_covered_chunks.py`, and
  `test_coverage_of_large_region_does_not_test_each_cell` in `tests/unit/test_overlay_reads.py`.

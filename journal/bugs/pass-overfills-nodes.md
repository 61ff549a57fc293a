# The buffer of a pass overfilled half of the nodes

- **Found by:** client test (`passes_overfill_one_node`).
- **Symptom:** `apply_ufunc` along time, on an archive with 2 x 2 chunks per map, raised `ClusterMemoryError` on an empty cluster.
- **Cause:** A slab of rows 87 to 174 had buffer blocks of 3 rows and of 84. Blocks are placed by count in C order, so half of the nodes
  got all the large ones.
- **Fix:** Along leading axes with no more tiles than nodes, a first or last tile of at most half its neighbor joins that neighbor.
- **Failed attempts:** None.
- **Cost:** A buffer block of one file chunk can be 1.5 times as large.
- **Test:** `tests/integration/test_buffer_placement.py`.

# Reductions were quadratic, and selections by a mask leaked memory

**Found by.** a test at the counts of a 30 TB job.

**Symptom.** A block of `max(axis=0)` cost six times as much among 48,000 maps as among 4,800 (`reduction_of_stored_maps_takes_quadratic_time`). Each `x[x > t].mean()` kept 50 MB in each process (`mask_selections_leak_memory_in_every_process`).

**Cause.** A stage can have a run per block or tile. Each task received, decoded and hashed it, and caches that were bounded by count kept the copies.

**Fix.** An executor receives and decodes a stage once, and derives its subtasks itself. Long partitions are cached by identity while something else refers to them. A block now costs 0.70 and 0.76 ms, and ten selections add at most 45 MiB.

**Failed attempts.** None.

**Cost.** A check of the length before each cached function of a grid.

**Test.** `tests/unit/test_stage_transfer.py`, `test_dropped_selections_by_a_mask_leave_no_memory`.

**The same kind.** A monthly quantile of 350,000 maps took a node to 1,190 MiB of its 1,024. The cache of `split_region` kept 43,750 cells per task, and now keeps only four large results
(`tests/unit/test_grid_caches.py`). The first guess was the records of fetched parts. A limit on their number was written and dropped, because the budget already counts them.

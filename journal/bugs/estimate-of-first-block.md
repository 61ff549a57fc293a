# A node estimated all tasks of a stage by the first

- **Found by:** sampling the memory of nodes under user programs.
- **Symptom:** After `archive[7:]` of chunks of 8 steps, six executors ran at once and the node held 136% to 159% of `memory_limit`. A rolling mean of 90 steps
  over a file that does not fit took a node of 640 MiB with four executors to 133%.
- **Cause:** The estimate of block 0 served every task. A slice, a roll or uneven chunks make that block the smallest, and it has half of a halo.
  The halo of a window inside an expression was not counted at all, although a task holds it three times.
- **Fix:** The estimate is that of the largest block, by the tiles of the loop and by the chunks of each operand. Among equal blocks it takes an inner one. The node now holds 72%.
  An unstored window adds three times its cell. That node now holds 90%. A `map_overlap` directly after it reached 107% in one run, and 71% to 94% by itself in four.
- **Failed attempts:** None. An estimate per task would traverse the expression once per task, which is quadratic for an archive of many files.
- **Cost:** The small tasks of a stage with one large tile run with less concurrency, if that tile is large for the node. The rolling mean above took
  38 s instead of 14 s, in single runs on a loaded host.
- **Test:** `test_estimate_of_a_stage_covers_its_largest_tile` and `test_estimate_covers_the_halo_of_an_unstored_window` in `tests/unit/test_task_memory.py`.

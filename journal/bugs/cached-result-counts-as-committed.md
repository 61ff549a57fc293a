# A function's result that fits was only cached

- **Found by:** scripts that repeat the documented limits on real processes.
- **Symptom:** `from_zarr(path).rechunk(...).map_blocks(f); client.sync()`, and then one node crash lost the result, if the file had been removed or a library of `f`
  drew random numbers in a few tiles. Release 0.4 kept it. A result that fits nowhere and varies in a few tiles committed, and could never be read.
- **Cause:** Three guesses decided what is stored: a static search for files and random numbers, which does not enter libraries; one repeated tile per executor;
  and a fork's prediction that the result will be dropped.
- **Fix:** A result is stored if it fits, and otherwise goes to scratch if there is one. A prediction can skip that only for a function that the allow-list of
  `user_code/purity.py` proves to be pure. If a task of an unstored result has used a global generator or entropy, all its tiles run again and must repeat their digests.
- **Rejected:** Deleting forwarding altogether. A proved function of stored operands is as safe as a built-in expression, which also commits as a description.
  Seeding the global generators per tile would make such a function readable, but needs a seed per launch in the stored call, and misses `default_rng()`.
- **What went wrong:** With the result stored, the main job at a capacity of 1.2 times its archive read that archive 11 times instead of once. The ordinary plan of the first function runs in passes, whose results are
  separate versions, and a plan with the cache had to write the undivided version, so there was none. It now runs the same passes without their buffers (`divide_last_stage`).
  The cached input also takes the storage of the result's backup, which does not exist before the launch retires, and is freed then. The job reads its archive once again.
- **Found in the fix:** At 75% to 88% of the capacity, the backups of large blocks overfilled one node in 7 of 20 layouts, and the commit rolled the launch back. Every pass had begun at shard 0, so one node had twice the blocks of another. The passes are now rotated, and a result whose planned versions still overfill a node counts as not fitting.
  Predicting that from the undivided loop did not work: it also refused results whose passes are even.
- **Cost:** [Measured on the main job](../measurements/cost-of-stored-results.md). Each stored result is copied to a backup, and later results have less capacity, so they can be refused or recomputed. With scratch, a chain of functions that are not proved pure writes every
  result, 5 arrays instead of 2 in `test_loop_writes_only_the_results_that_it_keeps`. A function that writes scratch does not read a cached rechunk, so the file is decoded a second time.
  A function that seeds a global generator runs twice at its launch if its result is not stored.
- **Still possible:** An unstored result that varies for another reason, such as a clock or a race of threads, raises `RecomputationError` when it is read.
- **Tests:** `tests/faults/test_stored_function_results.py`, `test_result_that_varies_undetectably_survives_a_mispredicted_drop`, `test_main_job_reads_its_archive_once`.

# Each tile of a rechunk checked every file chunk

**Found by.** a test at the counts of a 30 TB job.

**Symptom.** `apply_ufunc` along time after `convert_calendar` exceeded 40 s for 15 MB (`apply_ufunc_after_convert_calendar_stalls`).

**Cause.** The input key of each of thousands of tiles identified one region per time step.

**Fix.** The key of a selection from files is that of the whole chunks that it touches, together with its region. The tiles of a block share the former. The script takes 1.4 s.

**Failed attempts.** None.

**Cost.** None. A selection above patches still has one region per run for each tile.

**Test.** `test_keys_of_a_block_identify_each_chunk_once`.

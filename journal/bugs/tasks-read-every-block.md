# Each task of a scan or a climatology read every block

**Found by.** a test at the counts of a 30 TB job.

**Symptom.** `cumsum` of 1,000 stored blocks took 15 s. `groupby("time.month").mean()` of 10,000 stored blocks had not finished after 50 s.

**Cause.** Each block of a scan read the totals of all blocks. Groups that recur along time made each merging task read the states of all blocks.

**Fix.** Over 32 totals are scanned first, recursively. Groups that span over 256 blocks are ordered, and reduced by a tree of 16 to 1. The two take 1.4 s and 11 s.

**Failed attempts.** None.

**Cost.** A few more stages. Such results round differently than before.

**Test.** `test_block_of_a_scan_reads_few_totals`, `test_group_reduction_of_many_stored_blocks_reads_few_per_task`.

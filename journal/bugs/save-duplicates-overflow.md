# The final save filled a disk that had room for every block

- **Found by:** fourth operator test.
- **Symptom:** A stop lost 19 of 60 published arrays on a file system that was 60% full (`final_save_of_spilled_blocks_fills_small_disk`).
- **Cause:** A batch copied up to 256 MiB from the overflow file to segments before it released any of the originals.
- **Fix:** A durable batch ends once its overflow blocks exceed a sixteenth of `disk_limit` or a quarter of the memory. The final save
  writes those blocks first, and each of its batches waits for the release of the previous one.
- **Failed attempts:** None.
- **Cost:** More fsync calls on nodes with small limits.
- **Test:** `test_save_of_overflow_blocks_needs_only_the_disk_limit_and_the_memory`.

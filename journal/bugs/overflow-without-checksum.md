# Overflow blocks had no checksum

- **Found by:** core test
- **Symptom:** `corrupt_overflow_file_gives_wrong_values`.
- **Cause:** The overflow file was treated as memory.
- **Fix:** A thread hashes each block when it gets its name, and its location carries the checksum to every reader. A mismatch makes the node verify the whole file.
- **Failed attempts:** None.
- **Cost:** Each read of an overflow block hashes it. The bytes are unprotected until that thread has read them, normally from the page cache.
- **Test:** `test_corrupt_overflow_blocks_reach_no_reader`.

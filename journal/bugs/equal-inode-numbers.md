# Segments with equal inode numbers became one block

- **Found by:** fourth operator test.
- **Symptom:** On an overlay of two file systems, a resumed array had another's values (`equal_inode_numbers_give_wrong_values`).
- **Cause:** Hard links were recognized by `st_ino` alone.
- **Fix:** The device and the checksum must be equal too.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_segments_with_equal_inode_numbers_stay_separate_blocks`.

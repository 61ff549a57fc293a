# Relinked equal blocks made a repair endless

- **Found by:** fourth operator test.
- **Symptom:** The repair copied shared blocks once per snapshot and filled the disks (`relinked_equal_blocks_make_repair_endless`).
- **Cause:** The fix for [backups without hard links](backup-without-hard-links.md) merged equal blocks of different shards. The 16 names
  that a source sends for a shared buffer were then mostly useless to the receiver.
- **Fix:** Only blocks of the same index are linked.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_equal_blocks_of_different_indices_are_not_linked`.

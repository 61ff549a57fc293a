# A file system without free inodes failed every durable update

- **Found by:** test of the third round of cluster fixes.
- **Symptom:** One node's `ENOSPC` rolled back each update, although the others had room (`exhausted_inodes_fail_durable_updates`).
- **Cause:** The next measurement found free bytes, and ended the shortage before the evacuation.
- **Fix:** A shortage also lasts until there is an inode for each block that the node had.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_shortage_lasts_until_the_file_system_has_inodes_for_the_former_blocks`.

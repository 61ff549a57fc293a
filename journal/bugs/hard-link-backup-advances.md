# A backup by hard links could not be restored

- **Found by:** an operator's test of `cp -al`, one further run, and `reorder restore`.
- **Cause:** A node overwrites its identity files in place, so those of the backup advanced with the original, and its coordinators refused the node.
- **Fix:** A file with several links is replaced instead.
- **Test:** `test_backup_by_hard_links_keeps_its_position`.

# The default `disk_limit` of a resumed cluster exceeded its file system

- **Found by:** fourth operator test.
- **Symptom:** With snapshots, the nodes filled the disk, and `close()` lost published arrays
  (`resumed_default_disk_limit_exceeds_file_system`).
- **Cause:** The space of the earlier run was summed per file name, and snapshots are hard links.
- **Fix:** It is summed per inode.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_default_disk_limit_counts_hard_links_once`.

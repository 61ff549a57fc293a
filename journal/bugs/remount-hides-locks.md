# A remount hides the locks of running servers (open)

- **Found by:** test of the operator fixes (`remount_makes_down_lose_committed_arrays`).
- **Symptom:** After a remount of a FUSE file system, `reorder down` exited with status 0 although no node had saved its blocks.
- **Cause:** Unless such a file system implements locks, they belong to the old mount. `find_running_servers` then finds no server, so
  the command treats all nodes as remote: it neither waits for them nor checks their markers. By the same reasoning, the lock no
  longer keeps a second server out of the directory.
- **Fix:** None. Without its lock, the directory of a running node looks like that of a node that was killed earlier, for which the
  command must neither wait nor fail. It would have to match the directories with the coordinators' list of members.
- **Failed attempts:** No fix was tried.
- **Test:** `tests/known_issues/test_remounted_locks.py`, which replaces the lock files instead of mounting.

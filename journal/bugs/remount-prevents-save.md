# After a remount, the nodes saved nothing at a stop

- **Found by:** test of the operator fixes (`remount_makes_down_lose_committed_arrays`).
- **Symptom:** A FUSE file system was mounted again under a running cluster. At `reorder down` every node failed with "was replaced
  after this server started", and the committed arrays were lost.
- **Cause:** A regression of [the directory check](save-into-directory-of-next-cluster.md), which compared device and inode
  numbers. A remount can change both.
- **Fix:** On another device, a server accepts the directory if its lock file has the modification and change times that it had at
  the start. An empty mount point has no lock file, a copy has another change time, and any other server writes the file when it
  starts. A copy must be refused, since it lacks what the server has stored since then.
- **Failed attempts:** None. The cluster id or a token in a file would also accept a copy, and to read the lock file would release
  the lock.
- **Cost:** One more `stat` call per segment after a remount. These cases are known by reasoning only. A `chmod` or `chown` of the
  lock file, or a file system that does not keep its times, still makes a remount a disk failure. A snapshot of the running server's
  file system passes for the original, as does a `cp -a` to another device where the change time is only the modification time.
- **Test:** `tests/unit/test_directory_check.py`.

# A passing read error deleted durable blocks

- **Found by:** an operator's test with a FUSE mount whose reads fail for a few seconds.
- **Symptom:** If the file system with both copies answered reads with EIO while `unlink` worked, one read or one start deleted every segment that it touched. After a remount of 2 s, intact blocks stayed lost until a restart.
- **Cause:** EIO and ENOENT counted as corruption, which assumes that the two copies fail independently.
- **Fix:** A segment is deleted only if its bytes were read and are wrong, its version is freed, or its key has a durable segment again. `storage/suspects.py` reads the others again, and returns an intact one with a new epoch.
- **Cost:** A file with a bad sector takes disk space outside `disk_limit` until one of those happens, and is read once a minute while its block is missing.
- **Changed test:** `test_damaged_segment_is_never_returned[delete]` required the deletion of an intact hard link. It now requires that the link returns.
- **Tests:** `test_segment_outlasts_read_errors_and_returns`, `test_unreadable_segment_is_deleted_with_its_version`.

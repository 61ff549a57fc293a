# An array took the values of a copy that was renamed into its place

- **Found by:** connector test
- **Symptom:** One array summed to 40 and then to 80.
- **Cause:** Another inode was accepted as a node's own copy unless a directory looked moved, and a new entry hides a rename.
- **Fix:** A fingerprint records its boot and mount namespace. A process in the same ones has no copy of its own, so another inode on a local file system is a change.
- **Failed attempts:** None.
- **Cost:** None. A node on another host that reads its own copy still has only the times.
- **Test:** `tests/integration/test_reopened_files.py`: `test_older_copy_that_is_moved_in_and_gets_a_new_entry_is_detected`.

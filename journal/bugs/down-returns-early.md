# `reorder down` returned before the blocks were saved

- **Found by:** operator test
- **Symptom:** `down_returns_before_blocks_are_saved`.
- **Cause:** It waited only if the connection file was a symbolic link.
- **Fix:** It waits for the lock of every server beside the file.
- **Failed attempts:** None.
- **Cost:** None. It still cannot wait for other hosts, and says so.
- **Test:** `test_down_returns_when_more_than_the_disk_limit_is_saved`.

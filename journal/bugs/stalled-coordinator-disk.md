# A stalled coordinator disk hung every commit

- **Found by:** fault histories
- **Symptom:** `stalled_coordinator_disk_hangs_commits`.
- **Cause:** Only an `OSError` counted as a failure of the log, so the replicas kept their quorum.
- **Fix:** A write counts as failed while it has taken over 45 s, plus an allowance for its size.
- **Failed attempts:** None.
- **Cost:** A coordinator that was paused during a write for that long can give up its leadership.
- **Test:** `test_stalled_write_is_an_error_until_it_finishes`.

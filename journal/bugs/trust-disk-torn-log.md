# `--trust-disk` ignored a log with a torn write

- **Found by:** operator test
- **Symptom:** `trust_disk_with_torn_log`.
- **Cause:** The option replaced only the stamp, and the log also had to be intact.
- **Fix:** The option marks the opened log as current.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_trust_disk_accepts_a_torn_last_write`.

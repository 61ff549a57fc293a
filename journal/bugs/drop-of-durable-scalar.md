# Dropping a durable scalar failed a commit

- **Found by:** test of the cluster fixes.
- **Symptom:** See `drop_of_durable_scalar_fails_commit_on_small_disk`.
- **Cause:** Every successor had to fit on disk, whatever its size. A durable cut also wrote all its new versions to disk, even
  those that its plan had left out. These now get a separate copy in memory.
- **Fix:** If one is over 16 times as large as the dropped arrays and does not fit, the drop is withheld without an error.
- **Failed attempts:** None.
- **Cost:** Such a successor is not durable.
- **Test:** `test_drop_of_a_scalar_is_withheld_if_a_large_successor_does_not_fit`.

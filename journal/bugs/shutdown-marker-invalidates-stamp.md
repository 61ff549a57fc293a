# Two of three coordinators could not resume after `reorder down`

- **Found by:** operator test. Release 0.3 does not have the bug.
- **Symptom:** No leader was elected until the third coordinator started, although no host had rebooted
  (`two_coordinators_cannot_resume_after_down`). The data was intact.
- **Cause:** The stamp of a log includes the change time of its directory. Creating and removing the shutdown marker there changed
  it, so each log counted as an old copy. The marker of `--replace` did the same until the next write.
- **Fix:** Both markers are in the subdirectory `markers`.
- **Failed attempts:** None.
- **Cost:** One directory per coordinator.
- **Test:** `test_two_replicas_resume_after_a_shutdown_request`.

# A coordinator that had missed a restore erased the later commits

- **Found by:** operator test.
- **Symptom:** Two coordinators were restored and started with `--trust-disk` while the third was down. The third returned, won an
  election even after its replacement, and overwrote their logs (`coordinator_that_missed_restore_erases_commits`). With equal terms
  it joined the two logs, and arrays had each other's values once it led (`coordinator_that_missed_restore_gives_wrong_values`).
- **Cause:** Elections order logs by their last term. The restored logs repeated the terms that followed the backup, so the abandoned
  history looked newer.
- **Fix:** A replica whose log may be a copy, as it has no valid stamp or starts with `--trust-disk`, campaigns for a term of at
  least the Unix time of its start in milliseconds. Raft allows any increase of a term. `--trust-disk` stores that term at once,
  because it makes the stamp valid. A follower discards its log if the leader has
  a higher term inside the follower's committed prefix, which is impossible within one history. Otherwise it would keep a snapshot of
  the abandoned history.
- **Failed attempts:** None. Ignoring peers outside the configuration was rejected: it does not cover a replica that is still a member.
- **Cost:** Terms have 13 digits after a reboot or a restore. If the abandoned history had either, the clocks of the restored hosts must
  show a later time than that event. `--trust-disk` on old copies now always overrides a third coordinator that returns with a newer log.
  A start with that option beside a running leader causes an election.
  It caused a [regression](coordinator-missed-undone-restore.md), whose fix raises the term at every restart.
- **Test:** `test_replica_that_missed_a_restore_adopts_the_restored_history`.

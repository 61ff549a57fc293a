# A coordinator on a restored copy overwrote the original logs

- **Found by:** test of the operator fixes. It is a regression of the [fix for missed restores](coordinator-missed-restore.md).
- **Symptom:** A restored copy ran once. Two coordinators then resumed from their original directories, and committed. The third
  returned with its restored directory, was elected, and erased those commits
  (`coordinator_that_missed_undone_restore_erases_commits`).
- **Cause:** Only logs without a valid stamp got a term from the clock, so the originals kept lower terms than the copy.
- **Fix:** Every start with a stored log sets `min_campaign_term`, so the history that resumed last has the highest term. A follower
  also discards its log if the leader has a lower term at its commit index. It would otherwise append the original entries to a
  snapshot of the copy.
- **Still open:** If the third coordinator takes part in the first election, the copy is the history that resumed last, and can win.
  Likewise, a coordinator that was not restored can win the first election after a restore.
- **Rejected without an implementation:** Refusing the vote. One voter cannot tell that candidate from one that the other two elected
  during its absence, so the rule would block ordinary elections. Undoing the earlier fix would bring back wrong values after a
  documented procedure.
- **Cost:** Terms have 13 digits once a restarted coordinator has campaigned. At a restore, the clocks must show a later time than
  the last start of a coordinator in the abandoned history.
- **Test:** `test_replica_that_missed_an_undone_restore_adopts_the_original_history`. The open case is
  `test_first_election_prefers_two_original_logs_to_one_restored_log`.

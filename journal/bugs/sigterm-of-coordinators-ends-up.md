# `reorder up` took SIGTERM of its coordinators for `reorder down`

- **Found by:** test of the third round of cluster fixes.
- **Symptom:** After two of its coordinators had been moved with `--replace` and ended, `reorder up` stopped its nodes and deleted
  its temporary directory (`stop_of_replaced_coordinators_ends_cluster`). Release 0.3 did so after the third.
- **Cause:** A coordinator exits with status 0 on SIGTERM and on a shutdown request alike.
- **Fix:** After a shutdown request it leaves a file in its directory, and a command with several coordinators requires that file.
- **Failed attempts:** None.
- **Cost:** If no coordinator can create the file, `reorder up` waits for a paused process after `reorder down`.
- **Test:** `test_up_does_not_take_sigterm_of_its_coordinators_for_down`.

# An append in a directory raised although it was applied

- **Found by:** a test against the documented rules of NFS.
- **Symptom:** The retry appended twice. The triggers were one failed rename, and a reader that took over the live lock because
  the file server's clock was three minutes behind.
- **Cause:** The clean-up completed the plan, and the error still propagated. The age of a lock was the reader's time minus the
  server's mtime.
- **Fix:** After any error the writer settles its lock and examines the destinations. It returns if all are new, raises plainly if
  all are old, and otherwise adds the note that the update may have committed, also to `KeyboardInterrupt`. A lock times out when
  one observer has seen no renewal for two minutes on its monotonic clock. The age of a staging directory is taken against a new
  directory on the same server.
- **Failed attempts:** With a timeout per lock, a dead `save_mfdataset` would cost two minutes per file. Freeing a joined lock as
  soon as its leader's is not seen would take it from a live writer whose first directory is not mounted here. Whoever frees the
  leader's lock now frees the others.
- **Cost:** The first opening after the failure of another host waits two minutes, however long ago that was.
- **Test:** `tests/integration/test_publication_steps.py`; `test_lock_is_taken_over_only_after_its_renewals_stop`,
  `test_writer_returns_if_a_reader_has_completed_its_plan`, `test_locks_of_one_update_share_a_timeout`.

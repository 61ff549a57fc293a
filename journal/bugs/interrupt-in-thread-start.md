# Ctrl-C became a `RuntimeError` while a runahead fork started

- **Found by:** a run of all defect scripts (`interrupt_during_runahead_fork_is_lost`, once).
- **Symptom:** `RuntimeError: release unlocked lock` instead of `KeyboardInterrupt`.
- **Cause:** `Thread.start` waits for an `Event`. An interrupt before `Condition.wait` has its lock again makes the enclosing `with` release a
  free lock. This is inferred: that run kept no traceback, and 24 further runs passed. An injected interrupt there gives the same message.
- **Fix:** A bare thread, whose start waits for nothing, starts the `Thread`.
- **Failed attempts:** None.
- **Cost:** One short thread per fork.
- **Test:** `test_threads_of_forks_are_not_started_by_the_main_thread`.

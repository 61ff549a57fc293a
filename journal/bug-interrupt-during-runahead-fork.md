# Ctrl-C was lost while a runahead fork started

- **Found by:** client test
- **Symptom:** `interrupt_during_runahead_fork_is_lost`.
- **Cause:** The signal was handled in a weak-reference callback of the previous fork's `Thread`.
- **Fix:** The I/O thread releases those objects.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `test_threads_of_forks_are_not_finalized_on_the_main_thread` in `tests/integration/test_threads.py`.

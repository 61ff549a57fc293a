# Ctrl-C was lost while a runahead fork started

- **Found by:** client test
- **Symptom:** `interrupt_during_runahead_fork_is_lost`.
- **Cause:** The signal was handled in a weak-reference callback of the previous fork's `Thread`.
- **Fix:** Only the thread itself refers to that object.
- **Failed attempts:** Releasing the list of predictors on the I/O thread. A local variable of the main thread could
  still hold the last reference.
- **Cost:** None measured.
- **Test:** `test_threads_of_forks_are_not_finalized_on_the_main_thread` in `tests/integration/test_threads.py`.

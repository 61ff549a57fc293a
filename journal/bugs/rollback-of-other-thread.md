# One thread's ClusterError silently undid the writes of another

- **Found by:** core test.
- **Symptom:** A worker caught a `ClusterMemoryError` or `NodeLostError`. The main thread's earlier `total += 1` was gone, and its
  `sync()` returned (`cluster_error_of_one_thread_silently_undoes_another`).
- **Cause:** A failed commit rolls back the launches of all threads, but only the first thread that waited got the error.
- **Fix:** A register records the latest write of each thread. `driver/frontend/thread_rollbacks.py` raises a copy of the error in each
  other thread whose write to a live array was undone, or in the main thread if that one has ended or is idle in a pool.
- **Failed attempts:** At first only the fault retained the old value of a rebound array, so a worker's retry or `release()` freed it before its
  thread had the error (`retry_in_worker_frees_saved_array_of_other_thread`). The pending error now retains it too.
  A copy that NumPy had suppressed was raised again in any thread (`suppressed_error_goes_to_other_thread`), and now stays with its own.
  An error that the main thread had caught from a future arrived again, because a retry in the pool had freed it before that thread's
  next call (`handled_rollback_is_raised_again_after_retry_in_pool`). `close()` freed it too early as well.
  Each call now records the threads that have caught it.
  The launches themselves cannot stay: after a node's loss they cannot commit either, and they may depend on
  undone ones. An error in every thread that had launched was rejected, because a pool could then not repeat its work.
- **Cost:** One dictionary entry per array and writing thread. An error in a future stays alive while another thread's copy is pending.
- **Open:** The other threads still lose their launches. An error that is passed between threads as a value can arrive twice, because
  only its traceback shows who has it. So can one that a coroutine has caught before it ended, whose frame belongs to no thread.
  A pool's worker can get it in its next job, if its job made no further call after the rollback.
  No fix was attempted: omitting the error in doubt would make the loss silent again.
- **Test:** `tests/simulation/test_thread_rollbacks.py`; `tests/known_issues/test_shared_rollbacks.py` for the open cases.

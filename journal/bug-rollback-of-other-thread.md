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
  The launches themselves cannot stay: after a node's loss they cannot commit either, and they may depend on
  undone ones. An error in every thread that had launched was rejected, because a pool could then not repeat its work.
- **Cost:** One dictionary entry per array and writing thread. A program that passes the error between threads can get it twice. So can
  a pool's worker in its next job, if its job made no further call after the rollback.
- **Test:** `tests/simulation/test_thread_rollbacks.py`.

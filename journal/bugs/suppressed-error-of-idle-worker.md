# An error that NumPy suppressed in a worker reached no thread

- **Found by:** test of the last fixes (`suppressed_error_of_idle_worker_is_never_raised`). It was a regression of 2a1fa8d6, and was never released.
- **Symptom:** The main thread's `sync()` and `close()` returned, although the worker's write had been rolled back.
- **Cause:** The error was reserved for that worker, which waited in the program's own queue loop and made no further call.
- **Fix:** The main thread can always receive a suppressed `ClusterError`.
- **Failed attempts:** None.
- **Cost:** If the main thread calls first, the worker does not get the error too.
- **Test:** `test_main_thread_gets_the_suppressed_error_of_a_waiting_worker`.

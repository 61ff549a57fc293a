# The error of a pool's job kept the job's arrays alive

- **Found by:** test of the last fixes (`handled_pool_error_retains_arrays_of_failed_job`). It was a regression of 2f5e6eaa, and was never released.
- **Symptom:** After one `ClusterMemoryError` that had also undone a write of the main thread, every later job lacked memory.
- **Cause:** `ThreadRollbacks` holds an error until it has seen which thread caught it. It found the error alive through that very
  reference, and stored it again at each call.
- **Fix:** Each call releases the errors first, and stores only those that survive.
- **Failed attempts:** None.
- **Cost:** An error in a reference cycle still stays until the other thread has received its copy.
- **Test:** `test_error_of_a_dropped_future_does_not_retain_the_locals_of_its_job`.

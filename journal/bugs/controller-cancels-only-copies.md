# The controller decided from counts and clocks where the copies are

- **Found by:** fault tests on a private Slurm, and the design review
- **Symptom:**

  | Case | Result |
  | --- | --- |
  | Jobs are suspended for 10 minutes (`controller_cancels_suspended_jobs_with_only_copies`) | They are cancelled with the only copies |
  | Two jobs with `processes=2` wait for their own resources (`two_jobs_with_several_processes_expire_with_all_arrays`) | Both reach the wall time |
  | A job starts without one of its nodes | It holds blocks, is never drained, and is cancelled after 10 minutes |
  | Jobs become overdue during a slow scale-down, or while `sbatch` or `scancel` hangs | They are not drained until that ends |
  | New jobs fail for a few seconds, while replacements are due | The target falls to 0, and the old jobs reach the wall time |
  | A drained job is requeued | It runs again, unmanaged |

- **Cause:** The cancellation of an absent job had only a clock, and that of an overdue job required one node per job. A job served only once
  all its nodes had joined. There was one drain at a time, and submissions ran in the loop.
- **Fix:** A job that has been a member is cancelled only if every holder reports complete shards, and, while it is a member, if the shard map of
  that epoch has a holder outside of it for each shard. A job serves from its first member. Overdue jobs join a running drain. Every command runs in a thread.
  Failures never lower the target below the number of serving jobs.
- **Failed attempts:** None. Draining one of two jobs into the other was rejected: it copies the data once more within the same margin, and leaves the
  same exposure to a crash as the cancellation.
- **Cost:** A hung job that may have only copies uses its allocation until its wall time.
- **Test:** `tests/unit/test_batch_controller.py`, from `test_job_of_several_nodes_is_cancelled_unless_it_has_only_copies` on.

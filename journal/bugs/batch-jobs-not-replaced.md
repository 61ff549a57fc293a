# Dead or undersized jobs were not replaced, and a working launch was cancelled

- **Found by:** fault tests on a private Slurm, and a review against the manuals of Slurm and PBS
- **Symptom, cause and fix:**

  | Symptom | Cause | Fix |
  | --- | --- | --- |
  | `slurm_failing_squeue_prevents_replacement`, `slurm_completing_job_raises_node_lost_error` | Only a report with a final or running state replaced a dead job, and clients did not wait for an exiting one | A minute without members replaces it, whatever the listing says. Clients wait until then |
  | Each preemption with a warning signal lowered the target by one | The nodes drain and exit with 0, so Slurm 22.05 reports `COMPLETED` | `PreemptTime` tells such a job from one that `reorder drain` has ended |
  | `pbs_moved_job_hangs_connect` | State M stays after the job's end | Substate 92 is the end. Each state of the manuals has a row in `job_states.py`, and an unknown one counts as running |
  | `scale_to_one_queued_job_can_never_commit` | The remaining job had been sized for a higher target | `scale` replaces jobs that have fewer than `replicas` nodes in total |
  | `long_launch_is_cancelled_although_tasks_finish` | The count of finished tasks restarts in each epoch | Progress is a block that has finished in no earlier epoch |
  | `connect` waited for ever on a full home directory | It waited for `jobs.json` to show the members | It waits at most 10 s for that |
  | Other users could read the jobs' logs | They had the user's umask | The log has mode 0600 and a new `log_directory` 0700. Tasks keep the user's umask |

- **Failed attempts:** Summing the tasks that ran, without the reused ones, over all epochs still cancelled the launch. A task that keeps running
  across an epoch is adopted by the replay, and so is reported as reused: the sum stood still while 37 chunks were read.
- **Cost:** A job that you cancel is replaced if it stays `COMPLETING` for a minute.
- **Test:** `test_dead_job_is_replaced_although_its_final_state_is_unknown`, `test_lone_job_of_a_lowered_target_has_a_node_for_each_copy`, and in
  `tests/unit/test_batch_policy.py` the tests from `test_progress_is_a_task_that_has_finished_in_no_earlier_epoch` on.

The first fix was incomplete: `long_launch_is_cancelled_although_tasks_finish` failed in one of three runs after the fix. Its tasks take 23 s or more, with a wall time of 60 s.
In traces of three further runs, the driver got no report for 30 to 38 s after an epoch, while about 30 chunks were read. So tasks that run across an epoch
seem to be reported late, and two replacements can pass meanwhile. That had [its own cause](finished-tasks-reported-late.md).

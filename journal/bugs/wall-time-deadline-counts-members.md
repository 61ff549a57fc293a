# The last checkpoint followed a prediction that was often wrong

- **Found by:** fault tests on a private Slurm, and a review against Slurm's manual
- **Symptom:** `publish` returned, the jobs reached their wall time, and the next cluster resumed an older value:
  `controller_cancels_job_before_last_checkpoint`, `unfinished_drain_skips_last_checkpoint`,
  `suspension_disables_last_checkpoint_of_slurm_cluster`, `slurm_changed_time_limit_loses_published_values`.
- **Cause:** One deadline served two purposes, so it had to be exact: too late lost values, and too early cancelled launches. It took the
  members that last longest, whether or not they had the blocks. It predicted the controller's cancellation from the queue's reason. It kept a
  job's first end time, and ignored a deadline that was 120 s old.
- **Fix:** There are two. The write deadline errs early: it is the first end of any member's job, less the margin if the controller might
  cancel one. If it has passed or is unknown, each `publish` writes. The cancellation deadline errs late: it comes from the shard map, and there
  is none once it has passed. A pause of a job postpones its end, and `reorder slurm` polls its own.
- **Failed attempts:** Taking the elapsed time as it is would be unsafe. PBS updates it only periodically, and some sites cache `squeue`, so the
  end would be late by minutes against a lead of 10 s. The earliest estimate therefore stays, except across a suspension or an absence. Dating
  a report by the start of its command made the end early for good after one slow listing.
- **Cost:** With two jobs whose replacements are late, each `publish` of the last 5 minutes writes a checkpoint. An allocation calls `squeue`
  three times per 15 s.
- **Test:** `tests/unit/test_batch_deadlines.py`, `test_suspension_postpones_the_end_of_a_job`.

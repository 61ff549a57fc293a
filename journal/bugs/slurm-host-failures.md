# One Slurm host ended or blocked the whole cluster

- **Found by:** operator test
- **Symptom:** `slurm_site_setting_ends_cluster_after_one_node_exits`, `slurm_host_failure_at_start_blocks_cluster`, `slurm_batch_host_failure_ends_cluster`.
- **Cause:** The documented `srun` line kept the site's reaction to an exit, and the first epoch waited for every host. Slurm ends a job with its batch script.
- **Fix:** The line overrides both settings, and the cluster forms 30 s after the last join. The batch host is still open: see below. Saving the blocks at the signal would not help: the job's `$TMPDIR` ends with it, and a requeued job can get other hosts.
- **Failed attempts:** None.
- **Cost:** A late host joins after the start.
- **Test:** `test_cluster_forms_without_an_absent_node_and_reports_the_missing_copies`. `tests/known_issues/test_slurm_hosts.py` needs Slurm.

## The batch host

The earlier test set a live host to `DOWN`, and concluded that `--no-kill` does not cover the batch host. That was wrong: `kill_running_job_by_node_name`
has no case for it. Five faults on Slurm 22.05, one run each, with `SlurmdTimeout=15`:

| Fault of the first host | Log of `slurmctld` | Job |
| --- | --- | --- |
| Its processes are killed, and `slurmd` returns after the timeout | "Removing failed node" | Continues, with the published array |
| The same, and it is set to `DOWN` at once | The same | Continues |
| It is set to `DOWN` while it runs | `_job_complete`, WTERMSIG 9 | Ends |
| Its processes are stopped beyond the timeout, and continue | The same, after they continue | Ends |
| Its processes are killed, and `slurmd` returns within the timeout, with an unchanged boot time | "missing from batch node" | Requeued, without its data |

So the job ends when `slurmd` reports that the script was killed or is missing. No process of the job can prevent the last three: the script gets
SIGKILL or is already dead, the report comes from a daemon of root, and a user can change neither `BatchHost` nor the kind of the job. Every copy in the
job then ends at once, which leaves a second job or a store. Those are `SlurmCluster` and `--checkpoint`, and `salloc` has no script to lose.

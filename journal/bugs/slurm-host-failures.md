# One Slurm host ended or blocked the whole cluster

- **Found by:** operator test
- **Symptom:** `slurm_site_setting_ends_cluster_after_one_node_exits`, `slurm_host_failure_at_start_blocks_cluster`, `slurm_batch_host_failure_ends_cluster`.
- **Cause:** The documented `srun` line kept the site's reaction to an exit, and the first epoch waited for every host. Slurm ends a job with its batch host.
- **Fix:** The line overrides both settings, and the cluster forms 30 s after the last join. The batch host is still open: Slurm kills every task of the job, so no process of it can prevent that. `--no-kill` does not cover that host, and the test passes it. Saving the blocks at the signal would not help: the job's `$TMPDIR` ends with it, and a requeued job can get other hosts.
- **Failed attempts:** None.
- **Cost:** A late host joins after the start.
- **Test:** `test_cluster_forms_without_an_absent_node_and_reports_the_missing_copies`. `tests/known_issues/test_slurm_hosts.py` needs Slurm.

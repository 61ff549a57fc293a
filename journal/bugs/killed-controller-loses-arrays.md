# One SIGKILL of the controller lost every array

- **Found by:** a comparison of the manual with the promise about single crashes
- **Symptom:** The cluster closed, and its jobs were cancelled.
- **Cause:** The controller owned the launcher of the three coordinators, which stops with its parent.
- **Fix:** The user's process owns the coordinators, and starts a new controller from `jobs.json`. See [the decision](../decisions/controller-restart.md).
- **Failed attempts:** The first fix left one launcher above all three coordinators, whose SIGKILL had the same effect. Each now has its own.
- **Cost:** No job is replaced for the 2 s of a restart, or for as long as the user's process is suspended or holds the GIL after the kill. Two
  more launchers raise the start of a cluster from 0.8-1.0 s to 2.5-2.6 s on a loaded machine, and its memory from 123 to 231 MiB.
- **Test:** `test_killed_controller_loses_nothing_and_is_restarted`, `test_new_controller_continues_a_drain_and_adapts`,
  `test_new_controller_finds_the_job_of_an_unanswered_submission`. `test_loop_outlives_three_generations_of_jobs` kills it on Slurm, and
  `test_jobs_of_a_killed_program_outlast_its_last_checkpoint` kills a launcher.

A failure of the user's host still ends the cluster, because it has all three coordinators. They would have to run in the jobs, and move with each
replacement. That was not attempted, for lack of time: `tests/known_issues/test_batch_login_host.py`.

# A subprocess in its own session outlived its task

- **Found by:** earlier records.
- **Symptom:** It overwrote the output of a later launch (`detached_subprocess_overwrites_committed_output`).
- **Cause:** Only the executor's process group was killed.
- **Fix:** Descendants inherit a random `RLIMIT_LOCKS`. The node kills the processes with that value, and a reaper process does so
  when the lease expires or the node dies.
- **Failed attempts:** None.
- **Cost:** One more process per node while effects run, and a scan of the process table per kill. The reaper has to be scheduled,
  unlike the kernel's kill of the group.
- **Test:** `test_processes_that_a_task_has_started_end_with_it`.

# `scancel` left the blocks on every host

- **Found by:** operator test
- **Symptom:** `scancel_leaves_all_blocks_on_every_host`.
- **Cause:** The fix for abandoned drains took the end of a job for a failed handover.
- **Fix:** Under Slurm, only a handover that times out keeps the directory.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_slurm_job_keeps_its_connection_file_when_the_first_host_stops`.

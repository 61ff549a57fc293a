# The first Slurm host removed the credentials of a running cluster

- **Found by:** operator test
- **Symptom:** `slurm_first_host_removes_connection_file`.
- **Cause:** Host 0 removed the file whenever its task ended.
- **Fix:** Any host with a coordinator removes it, and only once most coordinators refuse connections.
- **Failed attempts:** None.
- **Cost:** A host that stops alone exits 5 s later.
- **Test:** `test_slurm_job_keeps_its_connection_file_when_the_first_host_stops`.

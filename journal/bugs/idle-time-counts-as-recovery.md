# Idle time counted toward `recovery_timeout`

- **Found by:** the simulator (seed 951 of `unhealthy_hosts`), as a violation of P5.
- **Symptom:** One host whose transfers failed for a minute caused `NodeLostError`, although each replay had finished.
- **Cause:** With a long `commit_interval`, an idle client commits nothing, so no progress was counted. After nine epochs, the idle seconds between them exceeded the timeout.
- **Fix:** Time counts only while work runs, or something waits for a commit.
- **Test:** `test_idle_time_between_evictions_does_not_count_toward_recovery_timeout`.

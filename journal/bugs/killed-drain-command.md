# A drain that lacked space outlived its command

- **Found by:** fourth operator test.
- **Symptom:** After SIGTERM to `reorder drain`, even a sum raised `ClusterMemoryError` (`terminated_drain_command_leaves_cluster_full`).
- **Cause:** Only the command cancelled such a drain.
- **Fix:** The leader cancels it once no request has arrived for 20 s while a repair lacks space.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_drain_whose_command_has_died_is_cancelled_if_it_lacks_space`.

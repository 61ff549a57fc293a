# `LocalCluster.close()` only warned when the only copy was not saved (partly open)

- **Found by:** code review.
- **Symptom:** After SIGTERM had drained one of two nodes, the other failed to save its blocks, and `close()` returned.
- **Cause:** It raised only if `replicas` nodes had failed, as if every block had that many copies.
- **Fix:** It asks the leader first. If a shard lacks a copy, one failed save raises.
- **Failed attempts:** Raising also if no leader answers failed `test_one_fault_during_a_drain_or_an_orderly_stop_loses_nothing`,
  which closes after a shutdown request. Without a leader, the old rule applies.
- **Cost:** One status request in `close()` of a cluster with a data directory, for at most 1 s.
- **Test:** `test_close_raises_if_the_only_copy_is_not_saved`.
  `test_close_without_a_leader_raises_if_the_only_copy_is_not_saved` is an expected failure.

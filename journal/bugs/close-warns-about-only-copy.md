# `LocalCluster.close()` only warned when the only copy was not saved

- **Found by:** code review.
- **Symptom:** After SIGTERM had drained one of two nodes, the other failed to save its blocks, and `close()` returned.
- **Cause:** It raised only if `replicas` nodes had failed, as if every block had that many copies.
- **Fix:** One failed save raises, unless the coordinators confirm that no shard lacked a copy. `close()` asks the leader. After a
  shutdown request, it reads the answer from the marker file that the leader writes at its exit, and from
  that of a node which has stopped during a repair.
- **Failed attempts:** The first fix kept the old rule if no leader answered. Raising in every such case failed
  `test_one_fault_during_a_drain_or_an_orderly_stop_loses_nothing`, which closes after a shutdown request. Also trusting the
  followers' markers, and the last status before the leader's exit, raised intermittently just after a drain.
- **Cost:** Status requests in `close()` of a cluster with a data directory, for up to 3 s. Without a leader or a shutdown
  request, one failed save raises even if another node has saved every block.
- **Test:** `test_close_raises_if_the_only_copy_is_not_saved`, `test_close_without_a_leader_raises_if_the_only_copy_is_not_saved`,
  `test_close_after_a_shutdown_request_only_warns_if_another_copy_is_saved`,
  `test_close_after_a_shutdown_request_raises_if_the_other_copy_is_incomplete`.

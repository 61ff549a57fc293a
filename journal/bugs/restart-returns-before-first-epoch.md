# A restarted cluster reported the members of its last run as ready

- **Found by:** an intermittent failure of `test_resumed_cluster_changes_replicas_with_its_node_count_or_on_request`.
- **Symptom:** `LocalCluster` returned, and its status had the former `replicas` and the nodes' former addresses. A drain then reported
  a healthy node as failed (`drain_after_restart_reports_failed_node`).
- **Cause:** `is_forming` became false when the leader proposed the first epoch, before the record had it.
- **Fix:** The status is forming until that epoch has committed.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_restarted_cluster_is_forming_until_its_first_epoch_has_committed`.

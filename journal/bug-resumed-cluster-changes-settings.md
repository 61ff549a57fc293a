# `LocalCluster` and `reorder up` imposed their default settings on a stored cluster

- **Found by:** code review.
- **Symptom:** A cluster that was created with `replicas=3` and resumed without it deleted its third copies.
- **Cause:** An omitted `replicas` or `failure_timeout` was passed to the coordinators as if it had been given.
- **Fix:** Both default to the record's values. `replicas` is still at most `nodes`, and a cluster that had one node gets 2.
- **Failed attempts:** None.
- **Cost:** Returning to a default takes an explicit argument.
- **Test:** `test_resumed_cluster_keeps_its_replicas_and_failure_timeout`, `test_up_keeps_the_replicas_of_its_data_directory`,
  `test_resumed_cluster_changes_replicas_with_its_node_count_or_on_request`.

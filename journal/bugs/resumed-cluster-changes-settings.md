# `LocalCluster` and `reorder up` imposed their default settings on a stored cluster

- **Found by:** code review.
- **Symptom:** A cluster that was created with `replicas=3` and resumed without it deleted its third copies.
- **Cause:** An omitted `replicas` or `failure_timeout` was passed to the coordinators as if it had been given.
- **Fix:** Both default to the record's values. `replicas` is still at most `nodes`, and a stored count of 1 becomes 2.
- **Failed attempts:** Raising the count only for a directory with one node left a cluster that had grown by `add_node` with one copy
  (`grown_cluster_resumes_with_one_copy`, found by the test of the last cluster fixes).
- **Cost:** Returning to a default takes an explicit argument. As in release 0.3, each run must repeat `replicas=1`
  (`resume_forgets_explicit_single_replica`): its manual promises two copies to a program that omits the argument.
- **Test:** `test_resumed_cluster_keeps_its_replicas_and_failure_timeout`, `test_up_keeps_the_replicas_of_its_data_directory`,
  `test_resumed_cluster_changes_replicas_with_its_node_count_or_on_request`,
  `test_cluster_that_grew_from_one_node_resumes_with_two_copies`.

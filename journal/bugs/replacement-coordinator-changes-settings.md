# A replacement coordinator imposed its default settings

- **Found by:** second operator test.
- **Symptom:** After `reorder coordinator --replace` without the cluster's `--replicas 3`, the third copies were deleted once that
  coordinator led. Without `--failure-timeout`, it evicted nodes early and ended the fence before the leases of its predecessor.
  With a temporary directory, it admitted nodes without data directories.
- **Cause:** Each leader applied its own command line, including the defaults.
- **Fix:** Each epoch records the three settings. A leader inherits those that it was not given, and waits for leases of the
  recorded length.
- **Failed attempts:** None.
- **Cost:** `StartEpoch` and the record have new optional fields. Returning to a default takes an explicit option.
- **Test:** `test_new_leader_changes_the_replica_count_only_if_it_was_given_one`, `test_new_leader_inherits_the_failure_timeout`,
  `test_fence_covers_the_leases_of_a_leader_with_a_longer_failure_timeout`,
  `test_leader_with_a_temporary_directory_keeps_the_data_persistent`, `test_replacement_inherits_replicas_and_can_be_repeated`.

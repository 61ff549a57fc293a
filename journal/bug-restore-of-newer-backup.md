# A newer backup, restored over another history, gave that history's values

- **Found by:** third operator test.
- **Symptom:** After the restore of an older backup, some work, and the restore of a newer backup over the same directory, a
  published array had the values of another array (`restore_of_newer_backup_over_directories_gives_wrong_values`).
- **Cause:** Only segments of later epochs than the identity were set aside. Both histories had used the same epochs and keys, and
  the newer file won.
- **Fix:** A node lists its segments in `manifest` when it stops. At the same position, no other segment is used. A killed
  node has no valid manifest, so each node also keeps a list of its leaders' tokens, in a file that a restore does not overwrite.
  With two lists that have diverged, it refuses to start.
- **Failed attempts:** None can cover two histories that both ran release 0.3, whose files name no history. Two segments of one key
  with different checksums prove nothing: a kill can leave the file of a discarded block beside that of its recomputation, and
  the other history's segment has no counterpart if the backup lacks the block. At first, a node without segments continued its longest
  list instead of that of its identity, which hid a divergence (`restore_over_empty_node_hides_diverged_history`).
- **Cost:** Two more files per node, one of which grows by 20 bytes per election. Such a backup of a killed node, or of release 0.3,
  still needs an empty directory.
- **Test:** `test_newer_backup_is_restored_over_the_continuation_of_an_older_one`,
  `test_manifest_excludes_other_segments_only_at_its_own_position`,
  `test_backup_without_manifests_is_restored_only_over_its_own_continuation`,
  `test_node_without_segments_continues_the_history_of_its_restored_identity`.
  `test_backup_of_an_earlier_release_is_restored_over_another_history` shows the open case.

# A newer backup, restored over another history, gave that history's values

- **Found by:** third operator test.
- **Symptom:** After the restore of an older backup, some work, and the restore of a newer backup over the same directory, a
  published array had the values of another array (`restore_of_newer_backup_over_directories_gives_wrong_values`).
- **Cause:** Only segments of later epochs than the identity were set aside. Both histories had used the same epochs and keys, and
  the newer file won.
- **Fix:** A node lists its segments in `manifest` when it stops. At the same position, no other segment is used. A killed
  node has no valid manifest, so each node also keeps a list of its leaders' tokens, in a file that a restore does not overwrite.
  With two lists that have diverged, it refuses to start. Release 0.3 wrote neither file, so a node without a manifest also
  refuses two segments of one key with different checksums.
- **Open:** If the other history ran release 0.3, and the backup lacks every block that the two have in common because its nodes were
  killed, the other history's segments have no counterpart. No fix exists: a segment of 0.3 names no history, so these are
  the files of a valid directory, which must open.
- **Failed attempts:** At first, a node without segments continued its longest
  list instead of that of its identity, which hid a divergence (`restore_over_empty_node_hides_diverged_history`).
- **Cost:** Two more files per node, one of which grows by 20 bytes per election. Such a backup of a killed node, or of release 0.3,
  still needs an empty directory. A kill between the recomputation of a block with other bytes and the deletion of its old file
  also causes the refusal, until the operator deletes that file.
- **Test:** `test_newer_backup_is_restored_over_the_continuation_of_an_older_one`,
  `test_manifest_excludes_other_segments_only_at_its_own_position`,
  `test_backup_without_manifests_is_restored_only_over_its_own_continuation`,
  `test_node_without_segments_continues_the_history_of_its_restored_identity`,
  `test_backup_of_an_earlier_release_is_refused_over_another_history`, `test_segments_of_one_block_must_have_equal_contents`.
  `test_incomplete_backup_of_an_earlier_release_is_restored_over_another_history` shows the open case.

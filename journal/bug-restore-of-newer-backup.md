# A newer backup, restored over another history, gave that history's values

- **Found by:** third operator test.
- **Symptom:** After the restore of an older backup, some work, and the restore of a newer backup over the same directory, a
  published array had the values of another array (`restore_of_newer_backup_over_directories_gives_wrong_values`).
- **Cause:** Only segments of later epochs than the identity were set aside. Both histories had used the same epochs and keys, and
  the newer file won.
- **Fix:** A node lists its segments in `manifest` when it stops. At the same position, no other segment is used.
- **Failed attempts:** None.
- **Cost:** One more file per node. A backup of a killed node, or of release 0.3, has no valid manifest and still needs an empty
  directory.
- **Test:** `test_newer_backup_is_restored_over_the_continuation_of_an_older_one`,
  `test_manifest_excludes_other_segments_only_at_its_own_position`.

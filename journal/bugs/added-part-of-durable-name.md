# Publishing a durable name with more parts lost both values

- **Found by:** fourth history test.
- **Symptom:** On nearly full disks, `publish` of a dataset with one more variable returned, and a restart lost the name
  (`republished_dataset_is_lost_in_restart`). Release 0.3.0 raised.
- **Cause:** An object has one key per part. A cut required only the keys that were durable, so it freed the old parts and fell back to
  a plan without the new ones.
- **Fix:** Every part of a durable name is required, and none counts as an oversized successor.
- **Failed attempts:** None.
- **Cost:** That `publish` raises `ClusterMemoryError`, and the old value stays.
- **Test:** `test_added_part_of_a_durable_name_must_fit_on_disk`.

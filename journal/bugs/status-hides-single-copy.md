# The status showed no repair while blocks had one copy

- **Found by:** operator test
- **Symptom:** `status_shows_no_repair_with_one_copy`.
- **Cause:** It checked only the holders that a shard had.
- **Fix:** A shard with too few holders counts as under repair.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_cluster_forms_without_an_absent_node_and_reports_the_missing_copies`.

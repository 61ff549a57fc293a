# A cluster resumed without its last nodes

- **Found by:** fourth operator test.
- **Symptom:** After a drained node's directory was removed, too low a value of `nodes` was accepted, and reads raised `DataLostError`
  (`resume_after_removed_node_directory`).
- **Cause:** The check looked only for the directory of the next index.
- **Fix:** It uses the highest index.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_resumption_needs_the_node_of_the_highest_index`.

# The removal of a published name was withheld

- **Found by:** test of the cluster fixes.
- **Symptom:** The name returned for the next client, a new value under it was deleted, and derived arrays outlasted `close()`
  (`unpublished_name_returns_for_next_client`, `republished_name_is_deleted_after_withheld_drop`,
  `close_keeps_arrays_of_unpublished_name`).
- **Cause:** The rule for successors of dropped durable arrays also applied to published keys, which are removed explicitly and
  can be written again.
- **Fix:** A published key has no successors.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_unpublish_removes_the_name_and_keeps_no_derived_array`.

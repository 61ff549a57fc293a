# Stale caches of NFS could drop a part of an update

- **Found by:** reading the code. Both leads were reproduced with patched system calls, not on NFS.
- **Symptom:** With a stale listing of the staging directory, an update omitted chunks and returned. With a stale `lstat` in the
  plan, a recovery silently discarded a half-applied update, as it did after any change by another tool.
- **Cause:** The plan was made from listings alone. A destination that matched neither state made the recovery return no steps. A
  plan that had not begun was dropped, although a rename of its owner could be in flight.
- **Fix:** The client knows the key of every chunk that tasks update, and refuses to publish if a listing lacks one. It changes
  each directory before it lists it, which discards the cached listing. States are read through an open descriptor. A recovery
  applies every recorded plan, and raises if another tool's change leaves a part of the update.
- **Failed attempts:** None.
- **Cost:** One `open` per destination. A store with a blocked plan cannot be opened until its lock is removed.
- **Test:** `test_update_is_discarded_if_a_listing_omits_a_staged_chunk`,
  `test_plan_of_a_host_with_cached_attributes_is_completed`, `test_recovery_leaves_a_store_that_another_program_has_rewritten`,
  `test_recovery_applies_a_plan_whose_first_rename_may_be_in_flight`.

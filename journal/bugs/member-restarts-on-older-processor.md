# A member that restarted on an older processor made an unstored result unreadable

- **Found by:** earlier records.
- **Symptom:** A node that restarted with fewer processor features before its eviction lowered the level, and reading a live
  unstored result raised `RecomputationError`.
- **Cause:** A restarted member was exempt from the pin, because it may hold data.
- **Fix:** It waits like a new node if the live members have confirmed copies of its shards. Still open: a restart of the whole
  cluster, or of a node that may have the only copies.
- **Failed attempts:** None tried for the open case. Those processors cannot reproduce the digests, and keeping the nodes out
  would make the stored arrays unreadable too.
- **Cost:** A cluster that is left with fewer than `replicas` members commits nothing until the result is dropped or a matching
  node joins.
- **Test:** `test_member_that_restarts_with_a_lower_level_waits_unless_its_blocks_are_needed`.
  `test_restart_on_an_older_processor_keeps_a_pinned_level` shows the open case.

# An older replacement node made an unstored result unreadable

- **Found by:** earlier records.
- **Symptom:** After the crash of one of two nodes, a replacement with fewer processor features caused `RecomputationError`
  (`older_processor_loses_committed_result`).
- **Cause:** A cluster with too few members to commit admitted any node, which lowered the dispatch level permanently.
- **Fix:** The node waits as long as any member is alive and the result is live.
- **Failed attempts:** None.
- **Cost:** Such a cluster cannot commit new data until the result is dropped or a matching node joins.
- **Test:** `test_node_with_a_lower_level_waits_while_the_level_is_pinned`.

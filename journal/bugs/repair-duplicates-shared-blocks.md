# Repairs and commits copied a shared block once per version

- **Found by:** third operator test.
- **Symptom:** After one node lost its disk, 20 snapshots of an array filled a cluster that had been a third full. The repair
  never ended, and the next failure lost durable arrays (`repair_duplicates_shared_blocks_and_never_ends`). Snapshots within one
  commit were duplicated on the backups too.
- **Cause:** The receiver fetched each key into its own buffer, because only the source knew that the keys named one buffer.
- **Fix:** The source sends `SharedBlock`, with the oldest names of the buffer, before its answer. The receiver uses a buffer that
  it has under one of them, or gives the new buffer those names too.
- **Failed attempts:** A first version covered only repairs, which then reproduced the duplicates that commits had made on the
  source.
- **Cost:** One more message per copied block that is shared.
- **Test:** `test_commits_and_repairs_store_the_shared_blocks_of_snapshots_once`.

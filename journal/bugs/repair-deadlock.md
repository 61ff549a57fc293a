# Full nodes waited for each other in a repair

- **Found by:** core test
- **Symptom:** `repair_deadlocks_on_nearly_full_cluster`.
- **Cause:** A join exchanged backups among the old members. Each needed the space of the shard that the other had yet to copy.
- **Fix:** A member that is more than half full receives no backup for the sake of balance.
- **Failed attempts:** None.
- **Cost:** After a join, the backups of a full cluster can be spread over fewer partners.
- **Test:** `test_repair_ends_on_a_nearly_full_cluster`.

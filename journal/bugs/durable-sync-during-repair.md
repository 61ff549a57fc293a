# A durable sync returned while an array had one disk copy

- **Found by:** operator test, core test.
- **Symptom:** After a disk was replaced, `sync(durable=True)` returned before the repair, and the next failure lost the array
  (`durable_sync_returns_during_repair`, `durable_sync_returns_with_one_copy`).
- **Cause:** The driver skipped every version that had been durable once, although a new epoch has new holders.
- **Fix:** The holders confirm each version again in each epoch.
- **Failed attempts:** None.
- **Cost:** The first durable commit of an epoch waits for the repair of all live arrays.
- **Test:** `tests/simulation/test_durable_updates.py`, `test_durable_sync_waits_for_a_replaced_disk`.

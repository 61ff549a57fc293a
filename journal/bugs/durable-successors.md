# An update by rebinding ended an array's durability

- **Found by:** fault histories, core test, core leads, client test.
- **Symptom:** After `sync(durable=True)` and `x = f(x)`, a restart or `close()` lost both values
  (`rebound_durable_array_is_lost_in_restart`, `rebinding_durable_array_on_full_disk_loses_it`,
  `failed_durable_sync_deletes_durable_array`, `lost_array_makes_update_of_durable_array_volatile`,
  `durable_dataset_is_freed_after_in_place_update`).
- **Cause:** Durability belonged to a key, and rebinding drops one key and writes another, often in different cuts. If not all
  live arrays could be saved, the cut fell back to a plan that saved nothing and still removed the durable version.
- **Fix:** `driver/core/lineage.py` records from which durable keys each version was computed. Every plan of a cut saves
  the live successors of the durable arrays that it drops. If a successor is lost, or was already reported as too large for the
  disk, the drop is withheld, and `recover_arrays()` returns the old array. `close()` keeps the successors of dropped saved
  arrays.
- **Failed attempts:** Tracing only the last committed value of a key missed successors of its other values
  (`successor_of_durable_array_is_freed_at_close`). Failing the cut for a lost successor was rejected, because a lost array would then block all commits.
  An update through the client was lost in a restart (`update_through_client_loses_durable_array_in_restart`), so a lost array now
  succeeds each durable one of its shape.
- **Cost:** Dropping a durable array raises `ClusterMemoryError` once if a live array that was computed from it does not fit on
  disk.
- **Test:** `tests/simulation/test_durable_updates.py`.

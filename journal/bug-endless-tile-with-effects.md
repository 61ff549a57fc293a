# An endless tile with effects hid an earlier error

- **Found by:** earlier records.
- **Symptom:** The call never returned (`endless_tile_hides_error_with_side_effects`).
- **Cause:** A later block took the only core while the failing one waited for its halo, and tasks with effects are never
  preempted.
- **Fix:** The last idle core waits for the earlier block. Tiles of blocks that interleave can still hide an error, because
  preemption would repeat the effects of any slow tile.
- **Failed attempts:** None.
- **Cost:** One core per node can idle during a transfer.
- **Test:** `tests/faults/test_effect_order.py`.

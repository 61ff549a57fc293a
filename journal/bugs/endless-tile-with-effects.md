# An endless tile with effects hid an earlier error

- **Found by:** earlier records.
- **Symptom:** The call never returned (`endless_tile_hides_error_with_side_effects`).
- **Cause:** A later block took the only core while the failing one waited for its halo, and tasks with effects are never
  preempted.
- **Fix:** The last idle core waits for the earlier block. With `side_effects=True`, each block is a range of tiles in C order
  (`plan_ordered_loop`), so no block runs a later tile before an earlier one of the next block.
- **Failed attempts:** None.
- **Cost:** One core per node can idle during a transfer. Such a launch may not inherit the blocks of its input, and then transfers it.
- **Test:** `tests/faults/test_effect_order.py`.

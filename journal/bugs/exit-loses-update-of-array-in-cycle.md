# The exit lost the updates of a saved array in a reference cycle (partly open)

- **Found by:** test of notebook programs
- **Symptom:** After `state = state.reorder.map_blocks(f)` in `main()`, the next client recovered only the first value
  (`exit_loses_updates_after_accessor`).
- **Cause:** The exit keeps the successors that were released after the saved array. An accessor's cycle held that array until the
  collection in `close()`, so it was released last. The batch timer could also drop the successor before.
- **Fix:** An array that is released during the exit counts as released first, and the timer drops no successor of a live saved
  array. It remains open if an automatic collection runs between the return from `main()` and the exit, or if a later local still
  holds the old value. Both look like a result that is released before its saved input.
- **Failed attempts:** A timer that logs no drops at all made the exit keep temporaries. Two others were rejected without a trial.
  Ignoring the order of release would save the temporary of every final `to_zarr(x * 2)`. A Python function in `gc.callbacks`
  would swallow a Ctrl-C that arrives in it.
- **Cost:** A dropped result of a saved array is freed only at the next call. The exit also keeps the other released results of a
  saved array in a cycle.
- **Test:** `test_exit_keeps_the_last_update_of_a_saved_array_in_a_cycle`, whose cases with `is_collected_early` are expected
  failures.
  So is `test_exit_keeps_the_last_update_although_a_later_local_holds_the_old_value`.

# The exit lost the last update of a saved local

- **Found by:** the third test of the client's fixes.
- **Symptom:** `main()` ended with `x = x + 1`, and the next client recovered only the old `x`.
- **Cause:** No call followed, so both values were released and neither was dropped. The exit kept the saved one and dropped its successor.
- **Fix:** The exit and the batch timer also keep the successors that were released after the saved array, and the exit saves them.
- **Failed attempts:** At first, a successor by a read counted only if it had uploaded data, which lost a final `x = ro.linspace(0, x.max().item())`. Requiring every such local on disk then rolled back the exit if an unrelated one did not fit (`exit_with_unrelated_local_loses_update`), so they stay committed, and are written to disk only if all fit. Exempting only the successors of a kept array missed an earlier rebinding (`exit_with_large_local_loses_rebound_update`). Leaving an unrelated one committed failed the next run's durable sync (`exit_keeps_unsaved_local_that_fails_next_run`), so a local without lineage or uploaded data is freed if it was not saved. An update from client scalars then leaves only the old value. With all of them optional, a final `x = f(x)` was not saved beside a large local (`exit_leaves_final_update_unsaved`), so a traced one of at most twice the saved size is required.
- **Cost:** The driver cannot tell that from `y = x + 1` and a return, so the old value stays too, and so does any such `y`, or any local that was created after a read of `x` and released after it. They take disk space until a client recovers them.
- **Test:** `test_exit_keeps_the_last_update_of_a_saved_local`, `test_exit_keeps_a_last_update_from_a_scalar_in_the_client`, `test_exit_needs_no_disk_for_a_local_that_was_only_created_after_a_read`, `test_exit_saves_an_update_although_a_later_local_does_not_fit_on_disk`.
- **Open:** Those two kinds of update are not saved, without an error, if the locals do not all fit (`test_exit_saves_a_last_update_or_raises_if_the_disks_are_full`).

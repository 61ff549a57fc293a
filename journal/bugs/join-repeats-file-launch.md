# A join rolled back a launch whose file had been removed

- **Found by:** fault histories.
- **Symptom:** See `join_rolls_back_launch_of_removed_file`.
- **Cause:** Less than 50 ms of work was always replayed in full.
- **Fix:** Launches that read a file take the restricted replay.
- **Failed attempts:** None.
- **Cost:** One listing of blocks.
- **Test:** `test_join_does_not_repeat_a_short_launch_whose_file_was_removed`.

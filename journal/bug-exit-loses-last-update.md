# The exit lost the last update of a saved local

- **Found by:** the third test of the client's fixes.
- **Symptom:** `main()` ended with `x = x + 1`, and the next client recovered only the old `x`.
- **Cause:** No call followed, so both values were released and neither was dropped. The exit kept the saved one and dropped its successor.
- **Fix:** The exit and the batch timer also keep the successors that were released after the saved array, and the exit saves them. A successor by a read counts only if it has uploaded data.
- **Failed attempts:** None.
- **Cost:** The driver cannot tell that from `y = x + 1` and a return, so the old value stays too, and so does any such `y`. They take disk space until a client recovers them.
- **Test:** `test_exit_keeps_the_last_update_of_a_saved_local`.

# The return from `main()` freed an updated saved array

- **Found by:** a review of the exit path.
- **Symptom:** A function saved `x`, ran `x = x + 1` several times, and returned. No array was left, unless the last value had committed.
- **Cause:** The timers and the close at exit postponed the drops of saved arrays only. A successor becomes saved when the drop of its
  ancestor commits, so until then its own drop was sent, and the cut found no successor.
- **Fix:** `RenameTables.find_exit_keys` also keeps the last successors of an uncommitted drop, preferring those of the same shape.
- **Failed attempts:** None.
- **Cost:** While such a drop is uncommitted, the drops after the last call wait for its launches to retire.
- **Test:** `test_exit_keeps_the_last_successor_of_an_uncommitted_drop`, `test_exit_after_an_interrupted_loop_keeps_a_value_of_a_saved_array`.

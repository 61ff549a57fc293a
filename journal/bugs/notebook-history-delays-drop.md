# The history of a notebook kept the updates of a saved array from being saved

- **Found by:** notebook test.
- **Symptom:** After an uncaught error in `state = f(state)`, later updates were lost in a restart despite `sync()`
  (`uncaught_notebook_error_ends_durability`). A cell that had displayed `state` had the same effect.
- **Cause:** Successors are saved when the saved array is dropped, and `sys.last_traceback` or `Out` kept it alive.
- **Fix:** A commit that the program waits for releases a saved array that these hold and no variable does, as for one that a fault retains.
- **Failed attempts:** The first version missed the tracebacks of chained errors (`chained_notebook_error_ends_durability`), and released an
  array only once (`array_restored_from_output_ends_durability`). Releasing it again only if a variable had held it at a `sync()`, or if
  its saved successors were gone, lost `rejected = x; x = _; x = f(x)`. So any use of its value since the last committed release also
  counts (`Register.is_accessed`). Lineage cannot tell, because after a read of `rejected` the new array succeeds that too.
  Clearing the traceback's frames would break `%debug`, and does not cover `Out`.
- **Open:** As for a [reference cycle](delayed-drop-of-saved-array.md), a background commit does not do this.
- **Cost:** The old value outlasts `close()` beside the new one. An attribute of your own object does not count as a variable, so the
  results of a displayed array that only it holds are saved too. After any use of the old value, such as `x - _`, the next `sync()` saves
  all its live successors, and raises `ClusterMemoryError` once if they do not fit on disk.
- **Test:** `test_successor_of_an_array_in_the_history_is_saved`, `test_successor_of_an_array_that_returned_from_the_history_is_saved`.
  `test_array_in_the_history_is_released_again_only_after_a_use` covers the undo.
  `test_successor_of_a_displayed_array_is_saved` has an expected failure for the open case.

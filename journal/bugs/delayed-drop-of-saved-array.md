# A delayed drop of a saved array left its successor unsaved

- **Found by:** second history test.
- **Symptom:** After `x = x + 1` of a saved `x`, `close()` or a restart lost the new array (`caught_error_makes_close_free_successor`,
  `accessor_cycle_makes_close_free_successor`, `recovering_client_frees_successor`).
- **Cause:** Only the drop of a saved array saved its successors. A fault or a reference cycle delayed the drop, or the client died
  before it, and the catalog has no lineage.
- **Fix:** When the program releases a saved array that a fault retains, the front end writes its value again with a `release_index`,
  and the next cut saves its successors as for a drop. A commit that the program waits for runs the garbage collector if a saved
  array has an unsaved successor. For a new client, each inherited stored array that is not durable succeeds all durable ones.
- **Failed attempts:** Dropping the retained array in `close()` left the successor volatile until then, and freed the array that the
  fault offers after a failed `x = f(x)`. Marking only arrays that were already saved and that the program had released after the
  error missed those that the cut in progress saves, and those that the rollback restores. A restored array then stayed marked after the program
  had taken it back, so a result of it that did not fit on disk failed the next commit, as the third test of the driver's fixes found
  (`caught_deferred_error_requires_successors_on_disk`). That mark is now withdrawn.
- **Open:** A background commit does not collect cycles, so a restart before the next commit that the program waits for leaves only
  the old value (`test_background_commit_saves_the_successor_of_an_array_in_a_reference_cycle`). A collection in the I/O thread's
  timer was tried. It runs the program's finalizers on that thread, so a `__del__` that reads an array deadlocked the client, and a
  loop beside 2 million objects became 9 times as slow. The `.reorder` accessor no longer creates a cycle
  (`test_accessor_creates_no_reference_cycle`), but those of other libraries do.
- **Cost:** One full garbage collection per `sync()`, `persist()`, `publish()` or `close()` while a saved array has an unsaved successor.
  With 2 million objects, each such call takes 0.4 s instead of 2 ms (`persist_runs_full_garbage_collection`).
  The retained array outlasts `close()` beside its successor. Recovered arrays that you keep outlast
  `close()` if you drop a recovered durable one.
- **Test:** `test_close_keeps_a_successor_that_an_earlier_client_has_committed`, `test_successor_of_an_array_in_a_reference_cycle_is_kept`,
  `test_successor_of_an_array_that_a_fault_retains_is_kept`, `test_successor_of_a_retained_array_that_does_not_fit_on_disk_raises_once`,
  `test_restored_array_that_the_program_takes_back_needs_no_successor_on_disk`.

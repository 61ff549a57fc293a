# A lambda item reset a global that the task had initialized

**Found by.** test of the last fixes.

**Symptom.** Only the first item of each task saw a global that the function sets on its first call
(`lambda_item_resets_initialized_global`).

**Cause.** `copy_function` wrote the scalars of each item into the shared globals, even if the iterator never changed them.

**Fix.** A task assigns only the variables that changed during the iteration, and only when their value does.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/integration/test_map_iterators.py`.

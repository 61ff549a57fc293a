# A lambda item resets a global that the task has initialized (open)

**Found by:** test of the last fixes.

**Symptom:** If the items of `ro.map` are lambdas from an iterator or a dictionary view, only the first item of each task sees a scalar global that the function sets on its first call.

**Cause:** `copy_function` writes the scalars of each item into the shared globals, even if the iterator never changed them. It is a regression of 2186322.

**Fix:** None yet. An item should carry only the scalars that changed during the iteration.

**Test:** `test_a_lambda_item_keeps_a_global_that_the_task_initialized` in `tests/known_issues/test_map_items.py`, as an expected failure.

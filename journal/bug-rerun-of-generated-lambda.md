# `rerun_task` gives a generated lambda the last value of a global (open)

**Found by:** test of the last fixes.

**Symptom:** A generator assigns a global between the lambdas that it yields to `ro.map`. One of them raises, but `fault.rerun_task()` returns. b7238fd was correct.

**Cause:** `copy_function` applies the scalars of an item only in a task scope.

**Fix:** None yet. The rerun would have to apply them without changing the globals of the client.

**Test:** `test_rerun_of_a_generated_lambda_raises_the_error_of_its_task` in `tests/known_issues/test_map_items.py`, as an expected failure.

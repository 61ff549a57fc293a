# The helper of a generated lambda sees the last value of a global (open)

**Found by:** test of the last fixes.

**Symptom:** A generator assigns a global between the lambdas that it yields to `ro.map`. If they read it through another function, all get its last value. b7238fd was correct.

**Cause:** An item carries only the scalars that its own code names. The helper is pickled after the iteration.

**Fix:** None yet. The scalars would have to be collected from every function that the item reaches.

**Test:** `test_the_helper_of_a_generated_lambda_has_the_global_of_its_iteration` in `tests/known_issues/test_map_items.py`, as an expected failure.

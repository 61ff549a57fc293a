# `rerun_task` gave a generated lambda the last value of a global

**Found by.** test of the last fixes.

**Symptom.** The task raised, but `fault.rerun_task()` returned (`rerun_of_generated_lambda_sees_last_global`).

**Cause.** The values of an item were assigned only in a task.

**Fix.** `assign_variables` also runs in the client, and restores the variables after the call.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/integration/test_map_iterators.py`.

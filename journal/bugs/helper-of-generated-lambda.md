# Calls of `ro.map` saw the last value of a variable that the iterator changes

**Found by.** test of the last fixes.

**Symptom.** A generator assigned a global between its items. Helpers of the yielded lambdas, and the mapped function, got
its last value (`helper_of_generated_lambda_sees_last_global`). b7238fd was right for the lambdas.

**Cause.** All code travels with the kernel, which is pickled after the iteration.

**Fix.** `VariableRecorder` compares the variables that the function and the items reach at each item. The kernel carries the
earlier values of those that changed, and a task assigns them before each call.

**Failed attempts.** Carrying the scalars that a lambda names in its item missed helpers and objects. A self-contained pickle
per item, as in b7238fd, would split the object graph again. Open: a change in place to a library's object beyond
`MAX_COMPARED_BYTES`. Its pickle also changes when it fills a cache, so a comparison would refuse valid programs.

**Cost.** Up to 8 MiB of captured data is pickled for each item of an iterator. Lists, other built-in containers and arrays
cost nothing.

**Test.** `tests/integration/test_map_iterators.py`.

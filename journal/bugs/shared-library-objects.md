# A successful launch leaves its changes to the shared objects of libraries (open)

**Found by.** earlier records.

**Symptom.** A function changes an object inside NumPy, pandas or compiled code. Later launches see that in some executors only.

**Cause.** Such state is neither watched nor restored, and an executor is replaced only after a failed or discarded launch.

**Fix.** None. State inside compiled code cannot be read, so only a new process removes it.

**Failed attempts.** Replacing the executor before each different function made the test pass. Twenty alternating launches that use
pandas then took 12.5 s instead of 0.8 s. It also breaks the promise that an installed module's cache is loaded once per executor, and
`test_a_discarded_function_that_only_captures_an_array_costs_no_executor` failed. Tasks of one function would still share the change.

**Cost.** None.

**Test.** `test_a_successful_launch_leaves_no_change_in_numpy`, as an expected failure.

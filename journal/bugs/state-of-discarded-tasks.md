# A discarded task left state in its executor

**Found by.** earlier records.

**Symptom.** A failed task's change to an object of NumPy or pandas, or to the umask, reached later launches
(`discarded_task_leaves_library_state`).

**Cause.** The executor was replaced only if the function used a package outside a list of supposedly stateless ones.

**Fix.** It is replaced, before any task, after every discarded task that is not provably stateless.

**Failed attempts.** None.

**Cost.** A fork and the imports of the next function, per executor, after a caught error or a misprediction. Tight loops
that use pandas or xarray are predicted by the fork only.

**Test.** `test_a_failed_launch_leaves_no_change_in_the_process`.

# A loop of a Numba function compiled it three times

**Found by.** test of the function fixes.

**Symptom.** 30 launches took 9.3 s instead of 4.0 s (`numba_loop_replaces_executors_twice`).

**Cause.** The first compilation looks for Numba's entry points in all of `sys.path`. Those directories then counted as files that
each later task could read from a cache. Its predictions were therefore discarded, and their executors replaced.

**Fix.** `importlib.metadata.entry_points` is not watched, like an import.

**Failed attempts.** None.

**Cost.** None. A predicted task that is the first to compile in its executor still reads source files, and is discarded.

**Test.** `test_a_loop_of_a_compiled_function_keeps_its_executor`.

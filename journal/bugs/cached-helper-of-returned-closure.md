# A returned closure cannot take a cached helper with it (open)

- **Found by:** test of the function fixes, as a lead.
- **Symptom:** A task returns a closure that calls a `functools.cache` function. If that belongs to the script, `map` raises
  `PicklingError`, as in release 0.3.0; a local one raises too. If it belongs to a module, the closure calls the client's, so it silently
  misses a global that its task has assigned.
- **Cause:** The wrapper pickles only by name.
- **Fix:** None. The error changes nothing. The wrong value is that of [any function of a module](helper-of-returned-closure.md).
- **Failed attempts:** None. A copy of the wrapper would need all its entries to give the task's values, and
  [sending those has failed](unsent-cache-entries.md) in the other direction.
- **Cost:** None.
- **Test:** Expected failures: `test_a_returned_closure_may_call_a_cached_function_of_the_script`, and the case with a module of
  `test_an_indirect_helper_keeps_the_globals_of_its_task`.

# A launch that wrote scratch did not read the cache

- **Found by:** the main job with memory of three times its data, after each function's result was [stored](cached-result-counts-as-committed.md).
- **Symptom:** The first function of a cached rechunk decoded the file again, and shuffled it through scratch.
- **Cause:** The planner of scratch replaced the planner of passes, and with it the step that gives a launch its cache plan.
- **Fix:** Such a launch has a second plan whose stages read the cached blocks and write the same objects. It fills nothing. The I/O thread selects either at each dispatch.
- **Failed attempts:** None. `persist()` of an expression gets no such plan, because the objects of a shuffle depend on its input.
- **Cost:** A second planning of the launch while the cache has items.
- **Test:** `tests/integration/test_cached_input_of_scratch.py`, and `test_node_that_is_killed_while_a_function_reads_the_cache_changes_no_value`.

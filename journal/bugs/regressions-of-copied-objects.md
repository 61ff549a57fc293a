# New reductions broke objects that had worked

**Found by.** test of the function fixes.

**Symptom.** Sets in cycles were empty (`captured_set_in_cycle_is_empty`, `captured_set_has_another_type`). Cache entries
skipped setup functions, broke, or ended reuse (`cached_setup_function_never_runs_in_tasks`,
`cached_quantity_belongs_to_another_registry`, `client_call_of_cached_helper_prevents_reuse`). Closures in items were copied
late (`generated_closures_all_see_last_value`, `retry_of_closure_items_reuses_nothing`). Also
`word_in_string_captures_script_global`, `unchanged_large_global_is_reported_as_changed`,
`jitclass_of_own_module_fails_in_tasks`, `register_jitable_of_own_module_fails_in_tasks`,
`singledispatch_function_loses_attributes`, `interned_instance_returns_as_copy`,
`registry_of_reduced_instances_raises_name_error`, `end_of_tight_loop_replaces_executors` and
`own_helper_named_load_dataset_is_not_deferred`.

**Cause.** Each fix applied to more objects than it could copy faithfully.

**Fix.** Only cache entries of plain data are sent, if the function uses no library but NumPy. A set of objects exists before its elements, and one in the right order
stays a plain set. An item holds its closures' variables. `__new__` is set last. What Numba has registered travels as source.
A function that is provably stateless except for captured arrays costs no executor.

**Failed attempts.** See the last paragraph.

**Cost.** None.

**Test.** `tests/integration/test_object_graph.py`, `test_library_state.py` and
`tests/optional_packages/test_numba_functions.py`.

The first repair was too broad in four cases, which a test of the later fixes found: `edited_result_of_cached_getter_is_dropped`,
`cached_setup_changes_own_global_twice`, `named_tuple_constant_of_own_class_fails` and `lambda_item_loses_identity`. They pass too.

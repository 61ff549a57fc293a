# Review of the changed tests: users' functions and publishing

The reviewer wrote none of these changes. Verdicts come from reading the diffs. One run of the files in the first four sections gave 79 passes and 7 expected failures. No defect script of this area was
replaced. The commits on writers in tasks, setups, exception types, masked division, `svd`, quasi-random engines and publishing only add tests. The tests of the commits on stored results and on checkpoints
have their own reviews.

## "Run dask.delayed on the nodes only for scheduler="reorder""

| Test | Verdict |
| --- | --- |
| The tests of values, shared dependencies, chains, faults, other collections, nested `compute` and large results | As strict. The bodies are the same, and a fixture names the scheduler |
| `test_compute_and_persist_run_on_the_nodes`, now `test_named_scheduler_runs_calls_on_the_nodes` | As strict for the named scheduler. The result of `persist` is still computed by another scheduler |
| `test_explicit_scheduler_takes_precedence`, `test_close_restores_the_default_scheduler`, `test_compute_of_an_installed_library_runs_in_the_client` | Justified. `test_default_scheduler_is_that_of_dask` replaces them, and also checks the seed and changed arguments. Nothing asserts any longer that `dask.base.get_scheduler` is Dask's own |
| The tests of changed arguments, globals, aliases and lazy variables, and of effects and output that a move to the client must not repeat | Justified: the mechanism is withdrawn. **A weaker promise**, which the changelog states. Under the default, one array and one list are checked. Under the named scheduler, nothing asserts that the client's object is unchanged |
| `test_graph_with_client_objects_runs_in_the_client`, `test_function_with_a_module_lock_runs_in_the_client`, `test_function_that_imports_reorder_runs_in_the_client`, `test_unpicklable_result_is_computed_in_the_client` | **Partly replaced.** Open files, memmaps and temporary directories have tests of their refusal. A cluster array, a lock, a launch inside a call and an unpicklable result have none under the named scheduler. In one run by hand they gave `TypeError`, a copy, `ClusterError` and `TypeError` |
| `test_call_may_load_a_variable_and_overwrite_its_store` | Stricter. It was an expected failure, and now passes and checks the stored values |
| `test_change_of_a_library_object_beside_an_effect_is_not_lost` (expected failure), deleted | Justified: the default no longer copies, and the named scheduler documents the copy |
| The property `select_scheduler`, now `test_random_graph_equals_that_of_the_threaded_scheduler` | As strict: five seeds, the same graphs in distribution, and exact equality |

## "Forward the log records of tasks, and send pandas' calendars"

| Test | Verdict |
| --- | --- |
| `test_function_state.py`, four tests | Stricter: none asserts the wrong value any longer, and each open case is a strict expected failure. Three of them used to make a direct change first and then a setup with another value. **That order is no longer tested.** The expected failure of `test_a_successful_launch_leaves_no_change_in_numpy` needs a task to meet a changed executor, which 12 items make likely but not certain |
| `test_python_and_c_output_and_warnings_keep_their_order` | As strict for the streams. The new test checks the position and the message of a record, but not its level or logger, which the former text "WARNING:root:" did |

## "Close more differences between map and the list comprehension"

| Test | Verdict |
| --- | --- |
| `test_the_type_of_a_large_set_equals_an_alias_in_another_function` (expected failure) | Stricter. Its case must now raise `PicklingError`, which the old test accepted too, and the remaining case of a library is a new expected failure. The price is a false error, which the known issues list |

## "Update a setup's classes, and undo a repeated call's options"

| Test | Verdict |
| --- | --- |
| `test_a_repeated_call_passes_the_same_value_to_a_library` | Stricter. The former expected failure passes with the same assertion, and the open case is a strict expected failure |
| `test_default_scheduler_is_that_of_dask` | As strict: one `compute` became two, with the same assertions |
| `test_failed_write_in_a_task_leaves_the_old_files` | Stricter: it matches the message |

## Later commits

| Test | Verdict |
| --- | --- |
| `test_anomaly_from_a_sum_has_a_finite_ratio_to_std` | Stricter: it keeps its constants and adds one |
| `test_known_issues_name_the_files_with_expected_failures` | As strict. It also counts the helper that marks a strict expected failure |
| `test_handle_has_the_error_that_another_coroutine_has_caught`, renamed | **The expectation of the former case is reversed**: a coroutine that the body starts now belongs to the body, so the handle reports success after that coroutine has caught the error. The commit states this rule. The old assertion holds for a coroutine started before the block |
| Hypothesis profile | Stricter: examples are fixed only where `CI` is set |

## Not covered

The new tests of setups do not have a seeded generator, a `functools.cache`, a task's change or a later change of the assigned object in the code that a setup assigns. All four gave wrong values at the time
of this review, and the right ones before "Send only what has changed since a setup".

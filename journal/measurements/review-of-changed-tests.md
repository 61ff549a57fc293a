# Review of changed tests

An independent review, by a model that wrote none of the changes, read the changed and removed lines of existing tests in
`b7238fd..338354b` and `fe8ae47..338354b`. *Planted* means that the test failed with a planted bug. The other verdicts
come from reading, unless they name a run.

| Test | Change | Verdict |
| --- | --- | --- |
| `faults/test_effect_leases.py`, `simulation/checker.py`, `cluster.py`, `planted_bugs.py`, `test_stored_cluster.py`, `test_cli.py` | More cases and checks. Only a `Violation` counts as a detection | Stricter |
| `faults/test_fused_recovery.py`, `test_retry_checks.py`, `simulation/driver_adapter.py` | The classifier is patched, so the function still reaches the checked path | As strict |
| `audit/functions.py`, `test_function_files.py` | `listdir` has an alias and `mmap` replaces `np.memmap`, because a launch that names either now waits | As strict (planted: `ignore_file_reads`). No test named `listdir` any more: added one (planted) |
| `audit/planted_bugs.py` | `keep_executor_state` also disables a second defense | As strict (planted) |
| `audit/checker.py` | 20,000 tasks are accepted only after a mass failure | Stricter (planted) |
| `test_random_programs_under_random_faults` | If 75 seeds steal no task, up to 75 more run | Looser only in its count of coverage. No seed or check is lost, and 23 of 450 seeds steal (24 at 0.3.0) |
| `test_node_with_a_lower_level_waits_while_the_level_is_pinned` | The node waits while any member lives | Follows a [fix](../bugs/older-processor-lowers-level.md) |
| `test_survivors_run_tasks_while_a_second_node_is_silent` | Its timing and bound from before 31c1f50 are back | As strict |
| `test_large_functions_are_not_kept_for_their_samples` | 24e5760 allows 10 of 20 tables instead of 5 of 8 | Detects its bug with a wider margin (planted: 21 tables), but allows 5 more tables |
| The fix of 0abca05 | Tested in `test_stale_effects.py` | As demanded (planted). The defect script passes |
| `test_fused_launches.py`, `test_fused_settings.py` | Chains are forced, as in e99eca5. Functions with output, effects or state assert that no chain forms | As strict for values. The counts follow [the fusion of stateless functions only](../bugs/fusion-of-stateful-functions.md) |
| `xarray_properties/comparison.py` | `float64` is compared at 1e-10 | Stricter. It stays 1e-4 for a draw with `float32`, Booleans or small integers |
| `test_random_reuse_with_spatial_operations` | Runs 20 of the former 24 seeds: all but 11, 20, 21 and 23. Seed 3 expects [a refusal](../bugs/nested-passes.md) | **Partly restored.** On a loaded host, seeds 12 to 19 and 22 passed within 40 s, 20 in 139 s and 11 in 372 s. Seed 21 was refused after 228 s, and 23 was stopped at 100 s |
| `test_tasks_run_elsewhere_while_the_primary_has_no_space` | Replaced by a test with a full disk instead of lower limits | **Weaker without reason.** The original still raises `ClusterMemoryError`, and is an expected failure again |
| `test_next_reader_completes_an_abandoned_publication` | A nested path completes the publication instead of raising | Follows a fix. The error had no other test: added one (planted) |
| `test_source_identity.py`, `test_pint_registry.py`, `test_shared_subexpressions.py`, `test_storage_store.py`, `test_coordinator_log.py` | Saved variables are stored, redefined units and repeated work raise, locations have checksums, the log has format 4 | Follow changes of behavior |
| Other tests that left `tests/known_issues` | Moved or merged | As strict. Their versions at fe8ae47 pass, except that a replaced generator now raises, and that real foreign bytecode replaces a patched version number |
| The remaining changed lines | Signatures, removed `xfail` marks, other inputs | As strict |

Not reviewed: new tests, and whether added lines that exempt nothing are right. No test of an object store
was run. The audit still has no `cancel()`; its other gaps (floating-point data, orderly stops, impure fused functions)
were not examined.

## Later commits

A second review, by another model that wrote none of the changes, read `338354b..c82d536`, including the tests that
were added and then changed within that range. `test_stored_cluster.py` did not change.

| Test | Change | Verdict |
| --- | --- | --- |
| `simulation/checker.py` | Text of a rolled-back launch is accepted only if the error has a note that says so | Stricter: any `ClusterError` was exempt. It trusts the note, so direct tests check that text waits for its commit (planted) |
| `test_rollback_says_whether_it_has_undone_printed_work` | Replaced by two tests of [the commit before text](../bugs/output-before-rollback.md) | **Weaker without reason.** They passed with the note on every rollback. Restored, with the nodes killed before the launch (planted) |
| `test_rolled_back_launch_prints_nothing` | Removed | Follows the same change: with too few nodes for a commit, text is shown and stays. That is a known issue, so the test is an expected failure again |
| `unit/test_driver_core.py` | Text waits for a commit, and a warning takes its place in the test of a replay | Follows the same change (planted) |
| Seed 1208 of `test_regression_seeds.py` | Counts recoveries instead of `NodeLostError`. `test_futile_epochs.py` [replaces it](../bugs/seed-of-broken-link.md) | As strict (planted: without `MAX_FUTILE_EPOCHS`, the seed fails at 338354b, and all three new cases fail now). The new test does not compare the arrays with the model |
| `test_publish_that_cannot_read_a_large_variable_changes_nothing`, `test_earlier_value_outlasts_a_file_that_is_removed_during_publish` | A variable that fits only in place of the earlier value is refused | Follow [a fix](../bugs/failed-publish-replaces-name.md), but **lost a check**: they passed without the trial read of a reference that replaces a value. Added `test_unreadable_reference_does_not_replace_a_published_value` (planted) |
| `test_a_change_of_a_large_object_raises_although_it_is_undone` | Lowers `MAX_HISTORY_BYTES` to 8 MiB | Follows [the replay of such changes](../bugs/iterator-variables.md), but left three of its four objects untested at the default limit. Added a test of all four |
| `test_commits_and_repairs_store_the_shared_blocks_of_snapshots_once` | Waits up to 60 s for the exact size instead of reading it once | Weaker for a transient excess, since the metric includes the buffers of cancelled transfers. It still detects a copy per snapshot (planted) |
| `test_separate_commands_and_coordinator_replacement` | Waits until all coordinators vote before it stops one | Same assertions, in a later state. The test was wrong: a replica that is catching up [does not vote](../decisions/consensus.md), so it could take two out of the quorum. The manual now says so |
| `test_a_struct_is_not_initialized_again` | Expects `PicklingError` instead of the value | Follows [a refusal](../bugs/msgspec-struct.md) |
| `test_uploads_of_a_concurrent_write_are_kept` | Forces a change of epoch | As strict: only such a write aborts uploads |
| `known_issues/test_backup_restore.py` | Also removes the history files | Follows [a fix](../bugs/restore-of-newer-backup.md). The former case expects a refusal in `test_restarts.py` |
| `test_close_that_raises_the_error_of_a_task_keeps_the_successor`, `test_random_reuse_with_spatial_operations` | One more case, and nine more seeds | Stricter |
| `faults/test_effect_order.py` | 39b957a changed its function. a6ad332 undid that, [fixed the system](../bugs/subtasks-with-effects.md) and added a case | Stricter: the original case is unchanged, and the new one fails without the fix (planted) |
| `test_interrupt_leaves_no_lock_acquired` | [Disables the garbage collector](../bugs/flaky-lock-test.md) during the injection | As strict |
| `test_resumed_cluster_changes_replicas_with_its_node_count_or_on_request` | A stored count of 1 resumes as 2 | Follows [a fix](../bugs/resumed-cluster-changes-settings.md) |
| `test_saved_result_has_the_encoding_of_the_template` | Expects exact values and no packing | Follows [a fix](../bugs/packing-of-template.md) |
| The remaining changed lines | Imports, skips without rasterio, names of patches, and an expected failure that passes now | As strict |

## The last commits

A third review, by another model that wrote none of the changes, read `c82d536..16cb712`, including the tests that were added and then
changed within that range. Nothing changed in `tests/faults`, the checkers or the benchmarks.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_stored_cluster.py`: `run_until_killed` | Accepts "did not save" from `close()`, which now reports a kill during the stop | **Weaker than needed:** it accepted any failed save, also after a coordinator's kill point. Each named node must now have logged that it reached this kill point |
| `test_function_files.py`: `hide_clock_lead` | Three tests hide the reported skew. The originals time out, because they hold a launch that now [waits](../bugs/clock-of-deferred-client.md) | Same assertions, but **lost a case:** a client whose own clock is ahead, without that patch. Added `test_a_later_change_is_not_read_if_the_nodes_report_the_lead_of_the_clock` |
| `read_deferred` | Also releases a launch that waits for a skew | As strict. The other 11 cases of that file pass with the former helper |
| `test_exit_without_close_reports_a_failed_save` | A host name replaced the default host | **Lost a case.** It runs with both |
| `test_replaced_source_of_a_vrt_is_detected` | The former cases have 65 sources, and the last of 9 passes | Stricter. Added the last of 64, the documented limit |
| The restore of a backup of release 0.3 over another history | The expected failure became a test of a refusal, and a narrower expected failure | Follows [a fix](../bugs/restore-of-newer-backup.md). It also checks that no segment is deleted, and the values in empty directories |
| `test_close_without_a_leader_raises_if_the_only_copy_is_not_saved` | Moved, passes, and has one more case | Stricter |
| `test_shuffle_keeps_all_rows` | Expects `TypeError` and an unchanged array | Follows a refusal |
| The other expected failures that pass now | Clock skew (2 nodes instead of 1), Structs, a reader's package, repeated publication, stores with nonces, rasters without chunks | As strict or stricter |
| `test_durable_order.py` | A larger `disk_limit` and workload, because the first version passed without its fix | As strict. The first version passes too |
| `test_covered_chunks.py` | Six passing cases became strict expected failures | **Weaker**, after [a partial undo](../bugs/covered-chunk-is-read.md). The assertions are unchanged |
| `test_user_engines.py` | Assignments to a module are strict expected failures, two of their variants are gone, and two tests assign the default value | **Weaker**, after [an undo](../bugs/state-of-user-engines.md) |
| `support.py`, `DurableRun`, the remaining changed lines | Cleanup of published names, parameters and more cases | As strict or stricter |

No bug was planted in this review.

## The fourth review

Another model that wrote none of the changes read `16cb712..1640686`, including the tests that were added and then changed within
that range. **The last commit reviewed is 1640686.** No bug was planted.

It also read the lines removed since b7238fd from the following files of `tests/simulation`. With them, this record names all 15 files
of `tests/faults`, `tests/simulation` and `tests/audit` that have such lines.

| File | Change | Verdict |
| --- | --- | --- |
| `test_coordinator_handover.py` | An import. `get_stopped_indices` matches any `Shutdown`, which had no fields before | As strict, with the same bounds. Equality with the default would miss a drained node that stops too early |
| `node_bugs.py` | `commit_with_one_copy` forwards all arguments of `Replicator` | The same planted bug |
| `coordinators.py` | `start_replica` takes optional settings | As strict: the default is unchanged |
| `front_end_adapter.py` | A callback ignores a new argument | As strict |
| `test_repeated_tasks.py` | The test of b7238fd is now `test_later_launch_runs_while_the_listing_waits_for_a_silent_node`, with an identical body. An earlier version has its name | Stricter: both run |
| `test_coordinator_membership.py` | The case "too few members" became "no members": the level must stay pinned for 10 s with one member, which is then killed | Follows [a fix](../bugs/older-processor-lowers-level.md). The former case demanded the bug. The other steps and the final assertion are unchanged |

The changes of `16cb712..1640686`:

| File | Change | Verdict |
| --- | --- | --- |
| `test_user_engines.py` | `test_codec_gets_an_assigned_constant_or_raises` also accepts `PicklingError` | Follows [a refusal](../bugs/constants-of-user-codecs.md), but was **weaker:** no test demanded the value. The original is back, as a strict expected failure that admits only that error |
| `test_http_versions.py` | More cases of the server. The test of an unavailable chunk removes it instead of modifying it | **Lost a check** of a later modification time. Restored, with the present error |
| `test_durable_order.py`, `test_retained_saved_arrays.py`, `test_large_ufuncs.py` | Removed `xfail` marks | Stricter. The new cases of `out=` with a stored array became one expected failure |
| `test_backup_restore.py`, now in `test_restarts.py` | Passes, restores the backup of a second run, and has a diverged case | Stricter |
| `test_file_reads.py`, now in `test_large_padding.py` | Passes with the same limits, data and seed, and more cases | Stricter |
| `test_function_state.py`, now in `test_item_settings.py` and `test_function_globals.py` | No error is accepted for the settings of items. The other two tests have more cases | As strict or stricter. Eight of the nine cases of a function in an object array are expected failures, as the original was |
| `test_function_copies.py` | The expected failure of a returned lambda left with a fix, and returned with its undo | Unchanged |
| `simulation/test_durable_updates.py` | `spare_node_count`, where 0 is the former case | Stricter |
| `test_function_chains.py` | A new expected failure examines the plan instead of a count that depends on timing | The passing case keeps its bound. The values of the misaligned chain are no longer read |
| `test_overflow_arena.py`, `test_deploy_resources.py` | One more assertion, and an import | As strict or stricter |

The added tests were read for dependence on timing and order. On a host with a load of about 50 on 32 cores, each ran at least twice
in random order, and six that kill processes or depend on capacity or placement ran 12 times. Most of those with clusters of their own,
servers or kernels also ran with random delays between their lines, of up to 1.2, 2.5 or 6.5 s. Two tests were repaired:

| Test | Race | Repair |
| --- | --- | --- |
| `test_successor_of_a_displayed_array_is_saved[background_commit]` | This strict expected failure passed in 2 of 4 delayed runs. It sleeps for 3 s, and nodes write any block after 5 s | It also asserts that the driver has saved the array. It then failed as expected in 8 of 8 delayed runs |
| `test_changed_chunk_of_an_unlisted_archive_is_detected` | From reading: the kernel's coarse clock can date a write to the second of the opening, although the opening waits for 1 s | The test sets the chunk's time from the precise clock. The product had no margin for that lag of a few milliseconds ([fixed](../bugs/opening-wait-without-margin.md)) |

## From 1640686 to 623321b

This review was independent of the changes.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_archive_urls.py`: `test_reads_of_tar_members_do_not_overlap` | It checks the values of three readers under forced thread switches, instead of the call order of a removed lock | As strict. All three cases fail without the fix |

## From 2e0d19f to 9440737

Another model that wrote none of the changes read this range, including the tests that were added and then changed within it.
**The last commit reviewed is 9440737.** No fault test's limits, timing, workload or seed was relaxed.

| File | Change | Verdict |
| --- | --- | --- |
| `simulation/test_coordinator_handover.py` | With a repaired holder that has a data directory, temporary nodes must now keep their copies | Follows [a fix](../bugs/down-deletes-temporary-copies.md). The former value demanded the bug. The four cases, their steps and the equality are unchanged |
| `simulation/checker.py`, `front_end_adapter.py` | Only added lines: after an interrupted rollback, the checker demands and consumes the same error | Stricter (planted: seeds 1851, 8286 and 18447 fail without [the fix](../bugs/interrupt-discards-error.md)). It calls the delivery check directly, and `test_interrupted_rollback.py` covers `sync()` |
| `capacity_support.py` | No longer patches `MIN_CHECKED_BYTES` to 0 | Stricter. The product now behaves as the patch did, which had hidden [a bug](../bugs/small-result-refused-on-full-cluster.md) |
| `simulation/test_replaced_saved_arrays.py` | `test_one_drop_saves_only_one_upload_of_a_line` became `test_drop_saves_only_the_arrays_of_its_shape_from_the_last_line` | Follows [a fix](../bugs/replacement-of-saved-array.md): the former rule of one array per drop lost data. The recovered list is still compared exactly, and excludes another shape and an earlier line |
| `faults/test_coordinator_failover.py` | `is_restarted`, where `False` gives the former cases | Stricter |
| `test_archive_urls.py` | The expected failure for the index below a cache became `test_no_thread_sees_an_incomplete_zip_index` | As strict. It forces the race instead of demanding an early index (planted: both cases fail before the fix) |
| `test_constant_series.py` | `test_mean_with_seasonal_weights_is_exact` lost its assertion of exactness, and is now `test_mean_with_seasonal_weights_matches_xarray`. An `xfail` mark left and returned | **Weaker** than at a5baacc, after the undo in 9a8ade8, but not than at 2e0d19f. Two strict expected failures still demand exactness for such weights |
| `test_http_versions.py` | A removed `xfail` mark. GDAL's cache is cleared after each server | Stricter |
| `test_unlisted_objects.py`, `test_raster_masks.py`, `test_flox_defaults.py` | More cases, and a docstring | As strict or stricter |

The 222 added or changed cases were read for dependence on timing, order, ports, garbage collection and privileges. None mounts a file system.
Each had its expected outcome in these runs:

| Cases | Condition | Runs |
| --- | --- | --- |
| All | 6 workers on a shared host | 8 each |
| 49, most with real processes | Random delays of up to 1.2 s between lines | 2 each |
| 23 with coordinators, node losses, interrupts or capacity limits | 8 workers on 2 cores | 243 of 276 in total, until a time limit |
| 24 of rollbacks in threads | Random collection thresholds, switch intervals and delays of futures | 40 each |
| 51 of rasters | Random order, and the same port for each server of a worker | 3 each |
| 99 without the mark `long` | Python 3.15, with random collection thresholds | 8 each |

One test was repaired:

| Test | Dependence | Repair |
| --- | --- | --- |
| `test_a_captured_frozenset_has_the_exact_type` | From reading: this strict expected failure passes if the executor allocates the 60 objects in hash order. It did not in 300 runs, but 1,074 of 2,000 such sets kept their order through `pickle` in a process that freed no element | Two integers with colliding hashes, whose order is reversed when the set is rebuilt. The assertion is unchanged |

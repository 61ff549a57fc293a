# Review of the changed tests: capacity, checkpoints, scratch and planning cost

The reviewer wrote none of these changes, which are those after 52635c15. The former versions of the deleted and moved known-issue tests were run on the new code, without their marks.
34 of 41 cases passed. Six of the failures are explained below, and a client that one of those six left open probably caused the seventh, whose successor passes. Other verdicts come from reading the diffs.

## Weaker than before

| Test | What is weaker |
| --- | --- |
| `test_retry_of_a_varying_function_starts_again_at_most_once` | The former test allowed no conflict, and still fails. The retry uses one of the three conflicts that a launch may have |
| `test_stage_of_a_reduction_does_not_grow_with_its_blocks`, deleted | It still fails: 2,582 bytes for 400 blocks, and 410 for 40. `test_stage_transfer.py` requires only that an executor gets and decodes a stage once |
| `test_dropped_selections_by_a_mask_leave_no_memory` | It bounds the growth, and the former bound on the total still fails. The caches keep the grids that were alive at their last release, 1.6 MB each here: all five of a loop that has no commit |
| `test_read_of_four_stencils_and_a_rolling_mean_fits` | With 208 MiB it is an expected failure of the planner's refusal. It later passed by chance, and was removed. Buffers that fill a node have only `test_buffer_of_few_large_chunks_fits_on_its_nodes`, which has no stencil |
| Regression seed 1516 | It requires a recovery instead of a `DataLostError`, which it no longer reaches. Only seed 1152 covers the checker's exemption |
| `test_jobs_are_replaced_while_the_program_holds_the_gil` | Under a job limit, one job may be cancelled in the last tenth of its wall time. The values and the run times are still checked |
| `test_chain_on_tiles_of_a_third_of_the_memory_stays_within_the_limit` | It no longer shows that tiles of a fifth can exceed the limit. Its failure has a margin: 443 of 256 MiB |
| `test_node_with_scratch_stays_within_memory_limit` | Its function no longer imports `s3fs` in each executor. The former version passed in one run. The peaks are 151 of 256 MiB, and 146 of 96 MiB in the expected failure |
| `connect_with_scratch` | It fixes whether a failed launch keeps its objects, so its tests do not cover the threshold of 2 s |

## Restored

| Test | What had been lost |
| --- | --- |
| `test_interrupted_resumption_does_not_supersede_a_later_checkpoint` | The restart from the data directory. The former trigger, a `ClusterMemoryError`, no longer occurs |
| `test_replacement_of_the_same_shape_that_does_not_fit_keeps_the_snapshot` | It ignored superseded values without blocks. It lists all of them again |
| `test_launch_in_slabs_has_the_indices_of_its_selection_once` | Its allowance per stage had risen from 300 to 1,000 bytes |
| `test_reads_of_a_dispatched_stage_do_not_visit_other_patches` | The count of calls in `get_block_reads`, which a node runs. Its successor counted only a function below it |

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| `test_data_lost_error_names_the_line_the_slices_and_the_hosts` | The same assertions. The paused coordinators force both deaths into one epoch |
| `test_checkpoint_stores.py` | Stricter: the assertions lost their alternatives. A killed owner's values are still lost, and the test requires the warning |
| `test_refill_limits.py` | Stricter: every row for 12 seeds, and repeated reads of a damaged block |
| `test_durable_replacements.py` | Stricter: the old values after a restart. The former test fails on a label |
| `test_finished_writes.py`, and the successors of the tests of refused operations, opened variables, dtype metadata and cached inputs | The other former cases pass unchanged |
| `test_archive_with_many_chunks_fits_in_the_catalog` | The former trigger passes only with a lower `MIN_GRID_OBJECT_COUNT`, which stands for a large array. It is now the control |
| The simulator's processes, network and adapters | No check changed. The tests of effects and of killed executors identify a subtask by its tile ranges |
| `test_recomputed_faults.py`, `test_slurm_hosts.py`, since bf7591fc | The kill is forced into the launch. The Slurm test has three more cases and checks a value |
| `test_gathered_copies.py`, since bf7591fc | A comparison with Dask replaces an expected failure that required what xarray does for no chunked variable |
| `test_forwarded_chains.py`, since bf7591fc | Its mispredicted drop became an ordinary test |

## Causes of intermittent failures

| Test | Cause | Change |
| --- | --- | --- |
| `test_dropped_selections_by_a_mask_leave_no_memory` | The timer of the background commit decided how many grids stayed. In a script, the growth was 1.8 MB in 3 of 8 runs, against a limit of 2 MB, and 4.9 MB without a timed commit | A sync after each selection. The growth is below 20 KB, and 6.9 MB on 52635c15 |
| `test_launch_that_needs_the_capacity_of_a_waiting_node_ends_its_wait` | A stale view of three members could pass for the eviction. Found by reading | It waits for four members before each kill |
| `test_relay_that_dies_during_a_write_changes_no_value` | A relay could exit before its kill. Found by reading | That is ignored |
| `test_fault_at_each_request_around_tasks` | It took 143 s of a timeout of 300 s under load | The timeout is 900 s. It asserts nothing about time |

## Runs

The runs shared four cores, with four to ten workers, at a load of 40 to 150 on 32 cores, on Python 3.11 and on several commits. None failed.
**Most tests had too few runs to exclude one failure in 50.** To find margins, the runs logged the operands of each comparison. Tests of capacity and durability also ran with a
`commit_interval` of 0.002 s and of 1,000 s, and tests of capacity with 2,500 more bytes in each kernel. Those runs are not counted here, except where named.

| Tests | Runs in this review | Runs that their authors report |
| --- | --- | --- |
| Kills in `test_scratch_faults.py`, relays, the exchange, cached inputs | 8 | 20 |
| `test_request_tasks.py` | 14, of which 8 with the tasks' deadline | 20, of which 4 |
| `test_fault_at_each_request_around_tasks`, listings | 4, before that deadline | 6 of the former |
| `test_repeated_evictions.py`, the tasks' deadline, the grouped tree | 18 | |
| `test_assignment_to_constant.py`, small values after a large one | 20, of which 12 with another `commit_interval` | |
| `test_checkpoint_memory.py` | 24 | |
| `test_planning_heartbeat.py` | 16 | 20 |
| Dropped selections, after the change | 12 | |
| `test_saved_expressions.py` | 8 | |
| The other tests of `test_assigned_values.py` | 12 | 1 |
| `test_replacement_without_file.py`, and eight other files of `tests/known_issues` that depend on time or placement | 6 | 11 of the former |
| Resumption, blocked stores, the refill beside a cache, the correlated loss | 6 | 11, except the last |
| Other tests of checkpoint stores, durable replacements, uneven results, client memory | 2 | 11 to 19 |
| `test_large_assignments.py`, `test_planning_cost.py`, the other new tests on the shared cluster, the job limit | 2 | 1 to 6 |
| `test_stencil_chains.py`, `test_forwarded_chains.py` | 1 and 3 | 6 and 24 |
| `test_scratch_retries.py`, `test_finished_writes.py` | 0 | 31 |

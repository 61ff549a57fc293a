# Review of the tests changed with the fixes of automatic checkpoints and batch clusters

The reviewer wrote none of the changes. A verdict comes from reading the diff, unless it says that the test was run.

## Checkpoints

| Test | Verdict |
| --- | --- |
| Script `lost_published_name_stops_checkpoints_of_all_names` | Stricter. It still compares the other name's values in the next cluster. It now requires an error that names exactly the lost name, and none in the control. Run: both variants pass |
| `audit/injector.py`, `end_allocation` | As strict. It accepts one message, and only after it has killed every server. An orderly end still fails on any error, and the check of the resumed values is unchanged |
| `audit/planted_bugs.py`, two renamed patches | As strict. Run: `resume_oldest_checkpoint`, `keep_one_array_of_the_previous_checkpoint` and `ignore_wall_time` are each found in the first history. One history of each schedule without a planted bug has no violation. CI runs none of these three |
| `test_deadline_cancels_the_launch_that_delays_the_checkpoint`, `test_checkpoint_beside_a_block_delays_no_read_until_the_deadline` | As strict. They set both new deadlines to the old value, so they do not tell the two apart |
| `test_periodic_checkpoint_leaves_a_deferred_error_to_the_program`, `test_late_manifest_of_a_displaced_client_is_not_created`, `test_client_waits_for_the_standby`, `test_publish_raises_if_the_wall_time_ends_its_checkpoint` | As strict. Only the names of internals changed |
| `test_final_checkpoint_is_written_with_fewer_nodes_than_replicas` | As strict. Without the disabled periodic write, it would pass without a final one |
| `test_name_is_resumed_after_a_crash_of_a_cluster_with_a_data_directory` | Stricter: the first read must succeed. It no longer checks that `DataLostError` names the latest checkpoint, because no error occurs |
| `test_earlier_publication_does_not_supersede_the_checkpoint_of_another_cluster` | Stricter: `close` must raise too |
| `test_periodic_checkpoint_is_written_during_a_launch` | **Its limit rose from 2 s to 60 s.** It is as strict for its claim, since the task ends only on the manifest or the timeout, and returns 0 on the timeout. It no longer detects a write that starts up to a minute late |
| `test_reference_of_a_client_with_a_setup_is_written_during_a_launch` (expected failure), now `test_reference_is_written_with_the_captured_engine_and_the_setups_during_a_launch` | Stricter in values, with a limit of 60 s for 3 s. Both publish through an internal call. Run: the public `publish(allow_references=True)` stores a variable of a user's engine, or raises `ClusterMemoryError`, so the engine's half tests a state that this call did not produce |
| `test_hpc_guide.py` | As strict in its assertions, and the jobs are still killed at the limit in the loop. It adds a lowered limit, and no longer covers a limit that is known from the submission. The timeout of 150 s per cell became 580 s for the run, which still detects a hang |
| `checkpoint_support.read_saved_arrays` | As strict. It now selects the checkpoint with the product's own `find_automatic_number`, so it cannot reveal a mistake there. The planted `resume_oldest_checkpoint` shows that the audit can |
| `checkpoint_histories/site/sitecustomize.py` | As strict. It only adds a marker file |

## Batch clusters

| Test | Verdict |
| --- | --- |
| `test_jobs_end_with_a_killed_controller` | Rightly replaced: it asserted the loss. Its successors check an irreproducible array, the exact job states, the warning, and that no job outlives `close` or the coordinators. Stricter |
| `test_killed_controller_loses_nothing_and_is_restarted`, later change | Stricter: it also checks the directory and the environment |
| `test_slurm_notebook.py` | Stricter: it adds file modes, the token and a killed controller |
| `unit/test_batch_controller.py` | As strict. No assertion was removed. `test_jobs_are_replaced_while_the_listing_hangs` keeps the listing blocked through its assertion |
| `batch_support.py`, the fixture `scheduler` | As strict. The teardown moved, and still fails on a remaining job |

## Other tests in commits that touch the same directories

| Test | Verdict |
| --- | --- |
| `test_holder_of_the_lock_does_not_wait_for_a_stale_lease` | **Narrower by one case.** The copy of a running process's lease has its own test, which shortens the wait and no longer requires that there is none |
| `simulation/cluster.py` | Stricter: it checks the placement of each map |
| `test_result_that_varies_undetectably_survives_a_mispredicted_drop` | Stricter: the same body is no longer an expected failure |
| `test_loop_writes_only_the_results_that_it_keeps` | **Weaker for a printing function**, which may now write 5 arrays for 2. The old bound holds for a function that is proved reproducible. This is a cost of the fix |
| `test_result_of_which_one_copy_fits_is_cached_instead` | Stricter for loss, since the file is removed. **Its check of a single decoding became an expected failure**, `test_cached_input_of_scratch.py` |
| `test_evicted_result_is_cached_again_with_one_read`, `test_functions_run_again_only_for_the_lost_tiles` | **The workloads changed**: capacity 1.25 was removed, and 1.2 became 1.1. Such results are now stored, so the old values no longer reach the cache. The assertions are unchanged |

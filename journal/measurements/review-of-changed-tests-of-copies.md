# Review of the changed tests: copies, stored results and intermittent kills

The reviewer wrote none of these changes. Verdicts come from reading the diffs, unless a run is named. The commits on blocks that do not wait, on a file's result that replaces a durable array,
on variable names and on private scratch only add tests.

## "Keep the copies of every shard in separate domains"

| Test | Verdict |
| --- | --- |
| `tests/simulation/cluster.py` | Stricter. It checks the map of every epoch, with the same tick interval and random draws |

## "Keep a segment that cannot be read, and use it when it returns"

| Test | Verdict |
| --- | --- |
| `test_damaged_segment_is_never_returned` | As strict. `corrupt` and `truncate` are unchanged. `delete` required the removal of an intact link, which was the bug. It now requires exactly one key to return, with the right bytes |

## "Take no absent directory or second lock for a takeover"

| Test | Verdict |
| --- | --- |
| `test_holder_of_the_lock_does_not_wait_for_a_stale_lease` | As strict for a reused pid, which it now models properly. The copy of a running owner's lease must wait by design, and a new test requires that it is taken. Nothing asserts that this wait is 5 s |

## "Store each function's result that fits, and create no missing directory"

| Test | Verdict |
| --- | --- |
| `test_functions_run_again_only_for_the_lost_tiles` | As strict. The capacity falls from 1.2 to 1.1, so that the result is still cached, and the assertions are the same |
| `test_evicted_result_is_cached_again_with_one_read` | Justified. The case 1.25 is gone because that result is now stored. `test_result_of_a_cached_rechunk_outlasts_its_file_and_a_node` covers 1.2 to 2.5, with one decoding |
| `test_loop_writes_only_the_results_that_it_keeps` | As strict for the new rule: a pure function still writes 2 arrays, and one that prints must write 5. The order of output is no longer checked in a forwarded chain here, since a function that prints is not forwarded |
| `test_result_of_which_one_copy_fits_is_cached_instead`, renamed | Stricter about loss: the result must outlast its file and an eviction. **Weaker about cost:** the single decoding became an expected failure (`test_cached_input_of_scratch`), which the journal records. Its tiles are too few to show the `ScratchError` that this path raises with small tiles |
| `test_result_that_varies_undetectably_survives_a_mispredicted_drop` | Stricter. The same body was an expected failure, and must now pass |

The new tests of this commit lower only the capacity that the client plans with, on nodes with ample memory. They cannot show that the backups of a stored result overflow one node, which happens on real
nodes from about 75% of the capacity. One test should use real limits.

## "Force the kills of intermittent tests, and print CI's failures last"

| Test | Verdict |
| --- | --- |
| `test_loss_of_a_node_costs_no_value_and_repeats_no_output` (cache and recomputed), `test_loss_of_a_node_during_a_forwarded_pass`, `test_node_is_lost_while_a_chain_runs` | As strict. The predicates and the checks of values and output are the same. `wait_for_recovery` alone would accept a kill after the launch, but `kill_node_when` kills while the client still has it running. With the former immediate assertion put back, all these cases passed in one run. Restarting the node in a fixture changes no check |
| `test_node_killed_during_a_launch_costs_only_time` | As strict. The kill now follows the first reported call instead of a timer of 0.15 s, so it is certain to meet a partly finished launch. It also passed with the former assertion. The thread is not joined, so its error would show only as a timeout |
| `test_hung_tile_runs_on_another_host_and_prints_once` | **Weaker.** `backups_won >= 1` replaces `== 1`, so backups of healthy tiles pass, and no other test on real processes bounds their number for a function without side effects. The output check still requires each tile once. Add a bound that holds under load, or a simulated case with exactly one backup |
| `test_hung_tile_raises_its_error_before_those_of_later_tiles` | Stricter. The hung tile comes from the shard map instead of a probe that could be stolen, and a backup must have started |
| `test_loss_during_a_function_that_frees_its_input_repeats_only_some_tiles` | As strict. A gate holds the last tile until the kill. It is still a strict expected failure by an assertion, and failed so in one run. Its function now looks at a file, which the former one did not |
| `test_read_of_four_stencils_and_a_rolling_mean_fits` | Its limit rises to 900 s. That is acceptable for a strict expected failure that asserts nothing about time, but it is a changed limit, and should be recorded |
| Hypothesis profile, `derandomize=True` | **Weaker over time.** One run has as many examples as before, but every run has the same ones, so repeated runs find nothing new. It is a change of seed for all property tests. Keep a random profile for runs that do not block a landing |

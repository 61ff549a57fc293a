# Review of the fault tests that changed after release 0.4

Each removed or changed line between 1f2455e6 and 49ff846a was read. The contract is that durability is a
[snapshot of one whole commit](../decisions/durable-snapshot.md).

## Verdicts

| File in `tests/` | Verdict |
| --- | --- |
| `simulation/test_durable_updates.py` | Mostly justified, but it lost histories that still hold: a rolled-back drop, a cut in progress, an earlier client's commit, exact results at exit, and a fault's arrays after a restart. Restored in `test_durable_histories.py` |
| `simulation/test_replaced_saved_arrays.py`, deleted | Justified. It tested which arrays were guessed to be replacements, and `test_close_keeps_exactly_the_live_arrays` requires all |
| `simulation/test_withheld_writes.py`, deleted | Justified for withheld drops, which no longer exist. That a superseded write is freed still holds, and is restored |
| `simulation/front_end_adapter.py` | As strict. It frees restored snapshot values without comparing them with the model. The checker rejects any in a profile without crashes |
| `simulation/checker.py` | Stricter: after a durable sync, no array of a later sync may be lost. The one exemption needs an interrupt after a writer's handled `SourceChangedError` |
| `simulation/cluster.py`, `membership_adapter.py` | Stricter: each cut is checked against the snapshot. The defaults keep the earlier clusters |
| `faults/test_coordinator_failover.py` | As strict. A replica of another history must now exit and keep its log, where it had to adopt the history. The assertions on values remain, and both kinds of restore are run |
| `audit/test_audit_durability.py` | Stricter: two tests required the old value, and their replacements require the new one after a restart without the file. The volatile array now belongs to another client, because a durable client has none |
| `audit/checker.py` | Stricter: a durable client may lose no array, and an interrupt no longer counts as the report of a failure |
| `audit/functions.py` | As strict. A launch that reads files now waits by design, so the aliases that avoided the wait are gone. Two functions avoid `getattr` to stay deferred |
| `audit/statements/files.py` | Stricter: the statement may no longer raise `SourceChangedError` |

The three earlier simulation files were also run against 49ff846a: 149 cases passed and 64 failed. The failures are of these kinds, and none is a lost update.

| Failure | Cause |
| --- | --- |
| All expected values are recovered, with further arrays | Every live array is durable. That includes those of a fault, of an uncollected cycle, and the temporaries of the last statement, which have a row in the known issues |
| The new value is recovered instead of the old one, or no `DataLostError` is raised | The update was already durable |
| `ClusterMemoryError`, or an error without a fault or a rollback | On a full disk the commit stays in memory, and the sync raises |
| `NameError`, counts of bindings or cuts, or an expected refusal | They tested the removed mechanism |

## Verdicts on the changes after 49ff846a

Each removed or changed line up to 80823cfc was read. Files that only gained tests, faults or scenarios are omitted.

| File in `tests/` | Verdict |
| --- | --- |
| `simulation/test_regression_seeds.py` | As strict. The run with `REPLAY_STEP_SECONDS = inf` keeps the assertion, and the default run is additional. With the checker's fix removed, seed 1152 fails as it first did under `inf`, and seed 1516 under both schedules |
| `simulation/bulk.py` | Stricter: it asserts that an upload is alive at each read. It did not find [two remaining defects](../bugs/upload-lease-ends-early.md), which `unit/test_upload_leases.py` now covers. The leak check includes uploads |
| `simulation/test_system.py` | As strict. Only the new scenario `stragglers` needs no recovery, and it must win 20 backups instead |
| `simulation/processes.py`, `block_stores.py`, `membership_adapter.py`, `node_adapter.py`, `node_bugs.py`, `scenarios.py` | As strict. The defaults keep the earlier task durations, and the leak check includes stragglers |
| `unit/test_driver_core.py` | Justified by the [cost of a cut](../decisions/cut-cost.md): the inverted case is the new rule. Added: an equal-size replacement that fits in memory still forces a cut if the next step would not fit |
| `unit/test_host_health.py` | The three cases fail under the [return policy](../decisions/stragglers.md) by design, but their replacements lost coverage. Restored: the demotion within 5 s among 200 nodes with its hysteresis, and repeated demotions on six partly used nodes. The stuck node's 120 s is justified, because a return pays off after 100 s |
| `faults/test_killed_executors.py` | A lighter workload: each test has its own cluster. Justified, because a demoted host would get no task to kill. The assertions are unchanged, the earlier file passed its 11 cases in one run, and `test_unhealthy_hosts.py` covers repeated kills on one cluster |
| `integration/stores/test_interrupted_publications.py`, `test_late_requests.py`, `test_other_writers.py` | Stricter: the same faults and assertions, for completions in the event loop and in threads. A request that fails in a thread is repeated in the event loop, where the same fault is injected |
| `known_issues/test_killed_transfers.py`, `test_restored_arrays.py`, deleted | Fixed. Their tests moved to `faults/test_unhealthy_hosts.py` and `integration/test_restored_arrays.py` with the same assertions |
| `known_issues/test_unscaled_clusters.py`, deleted | Fixed. `test_dashboard_and_setups_are_available_before_scale` replaces it |
| `known_issues/test_checkpoint_delay.py` | As strict. The fixed case moved to `integration/` with its deadline of 2 s, and the remaining limit is the expected failure |
| `known_issues/test_nested_scans.py` | Stricter: one of the two tests must now pass |

## Fixes that had no review

Each ran on a `LocalCluster`, and was compared with NumPy.

| Fix | Trial | Result |
| --- | --- | --- |
| `recover_operands` | 11 forms of `x`, then a killed client, a removed file, a restart and a killed node | **Wrong for 2 views:** it returned their bases, so `x[::-1]` came back reversed. It now returns the view and then its base. A constant `x` has no stored operand, and none is returned |
| A second `recover_arrays()` | Four calls after a loss, with and without restarts, the last in a new client | Correct. While the lost name is published, each call adds another name with one more `" (snapshot)"` |
| Drops in a write's early commit | A durable loop with `to_zarr`, whose client was killed three times and a node once, each followed by a restart | The last printed value or the next one was recovered |
| An unreadable result at a sync | A removed store or a corrupt chunk, in both modes, then a restart and a killed node | The other update was durable, and the operand was correct |
| A drained node that is killed | A kill 10 or 20 ms after the drain, with one or two copies, durable or not | No loss, and no error at the close |

## Routes into netCDF-C without xarray's lock

A fuzzer's client crashed in netCDF4 once. That crash was not reproduced, so none of these is known to be its cause. Ordinary reads run in tasks.

| Route | Status |
| --- | --- |
| A background collection frees a young cycle, such as a traceback, that has the last reference to an old file manager. Its finalizer takes the lock, but xarray reads metadata without it | Fixed: the finalizer is postponed to a collection in a user's thread. This route needs no second user thread |
| Collections in threads that were not recognized as background threads: dashboard requests, the pools that write and verify checkpoints, the removal of a staging directory, and the threads of Zarr and fsspec | Fixed. The pools of `checkpoints/arrays.py` and asyncio's default executors remain unnamed |
| `fault.inputs` and a rerun evaluate a source in the calling thread | Open, with a row. It needs a second user thread |

## The check of cancelled backups

9e6130d4 changes `tests/simulation/processes.py` and `node_adapter.py`, because the search for one planted bug exceeded its timeout. It only adds a
check, which draws no random number, so every seed runs as before. No limit or workload changed.

## Leases, caches, checkpoints and Slurm hosts

| Test | Verdict |
| --- | --- |
| `test_servers_do_not_write_after_the_loss_of_the_lease` | Stricter: it compares contents instead of names, requires the error, and also runs with locks. Both cases fail if `check_ownership` is disabled. Its sleep omits a write that has passed its check, which the next test covers |
| `test_reference_to_a_file_is_written_during_a_launch` | As strict. The launch ends only when the checkpoint exists, so 60 s is a timeout, and cannot let a later write pass. It adds three formats and the restored values. It no longer bounds the delay, which now includes the start of an interpreter. The two expected failures keep 3 s, so a slow fix would not make them pass |
| `test_job_survives_the_failure_of_one_host` | Stricter: both old cases remain, and it adds two and a value. Under `sbatch` that value may come from the checkpoint. On Slurm 22.05, three passed and the expected one failed |
| `test_replaced_store_is_opened_again_through_a_cache` | Its assertion is stricter, because an error no longer passes. **It did not test the validation:** its files were too young to be cached, so it passed with the comparison of versions removed. It now ages them, and fails without the comparison |

## The lease in a backup of another host

d18e0e71 removes the case `backup of another host` from `test_holder_of_the_lock_does_not_wait_for_a_stale_lease`. The removal is justified, but it lost coverage.

| The case required | Verdict |
| --- | --- |
| No wait for an old lease of another host | Given up on purpose. The time of a file cannot tell a backup from a running cluster whose clock is late, which `test_lease_of_a_host_with_another_clock_is_not_taken` now checks for a skew of a day |
| The start succeeds | Still tested, with the real wait, by `test_takeover_voids_the_descriptors_and_the_names_of_the_previous_owner`, which also compares the values |
| The start does not wait the 30 s of a file system without locks, and leaves only its own lease | **No longer tested.** With `LEASE_SECONDS` as that timeout, all 30 tests of `test_directory_leases.py` and `test_hpc_storage.py` passed. Restored by `test_holder_of_the_lock_watches_a_stale_lease_of_another_host_for_five_seconds`, which fails with that change |

The two takeover tests that now set the wait to 0 test fencing, and keep their assertions.

## The pause of side effects, the simulator and the audit

Each removed or changed line of these files between bf7591fc and 43280bb1 was read. The mechanisms have [their own review](review-of-effect-pauses.md).

| File in `tests/` | Verdict |
| --- | --- |
| `simulation/test_regression_seeds.py` | As strict. Only the second run of each seed omits the pause, and it keeps the assertion. With the checker's exemption removed, seed 1152 fails in the second run and seed 1516 in the first. A join or a drain with the pause is left to the first run, which requires no counter |
| `simulation/test_stale_effects.py` | Stricter: the overlap check compares tiles, so it also sees a subtask beside a block. `COMMIT_TIMEOUT = 0` keeps the join inside the launch, without which that test would assert nothing |
| `known_issues/test_effects_during_demotion.py`, deleted | Fixed. `simulation/test_effect_pause.py` has the same 64 cases and assertion |
| `unit/test_host_health.py` | Justified: the deleted case tested the removed count. Its replacement requires a demotion and a return during a loop with effects, and counts every tile |
| `simulation/test_effect_pause.py`, new | **Its drains were too easy:** no tile took over 1 s, so two cuts always fitted in the timeout. It now has launches of 7 s, which failed in 20 of 20 seeds |
| `simulation/test_coordinator_handover.py`, `cluster.py`, `driver_adapter.py` | Stricter: a further case, and a check of running versions after each step. The defaults draw the same random numbers |
| `simulation/bulk.py` | As strict. It calls the method that the server calls, which also sends a heartbeat |
| `simulation/files_adapter.py`, `capacity_support.py`, `random_stencil_programs.py`, `unit/test_read_retries.py` | Extracted functions and a changed signature, with the same values |
| `known_issues/test_nested_scans.py`, `test_shared_rollbacks.py` | Stricter: in each, an expected failure must now pass, and a new one has the remaining case |
| `audit/checker.py`, `workload.py` | Stricter. `LaunchCancelledError` is now an unplanned error, but only the statement that cancels a block may raise it |
| `audit/program.py`, `statements/`, `environments.py`, `trial.py`, `campaign.py`, `test_audit_histories.py` | As strict. Each earlier schedule is still run, with the same weights. Only new profiles omit statements: `refill` has no file expression, which is a known issue, and `scratch` no durable sync |
| `audit/schedules.py`, `injector.py` | The new schedule `checkpoints` has more prunes, and half of them are no longer killed. So it has fewer crashes per round than at first |
| `audit/planted_bugs.py` | A skipped pause is no longer searched for under `effects_during_drains`, which still runs with the same checker. The simulator covers that case, as follows |

That search showed the bug in 1 of 14 histories, and stops after 8, so it would miss it about every second time. The audit thus remains a poor detector of a skipped pause before a join or a drain.
The same bug was planted in the simulator, in all calls of `EffectPause.admit_epoch` and then in one caller at a time. The cases are those of `test_join_and_drain_repeat_no_effect` and
`test_no_launch_with_effects_begins_shortly_before_the_timeout_of_a_drain`.

| The pause is skipped | Failed of all 80 cases | Failed of the 10 that are not marked `long` |
| --- | --- | --- |
| Nowhere | 0 | 0 |
| Everywhere, as in the audit | 76 | 9 |
| Before a join | 39 | 4 |
| Before the first step of a drain | 70 | 9 |
| Before the second step | 64 | 8 |

## The final checkpoint, and the remaining changed lines

Each other file with a removed line between bf7591fc and 3649f0e1 has a verdict above, or in the [review of the last value fixes](review-of-last-value-fixes.md).

| File in `tests/` | Verdict |
| --- | --- |
| `integration/test_automatic_checkpoints.py`, the test of a closing cluster | Stricter: the responsive case must now pass, both cases also run with `reorder down`, and it requires the client's error and the resumed values. The interval and `driver_timeout` are unchanged. The client is now inside a launch, so an idle client in another process is no longer a case. The tests with fewer nodes than replicas displace an idle one |
| `known_issues/test_directory_leases.py`, deleted | Fixed. Both tests are in `integration/test_directory_leases.py`, and that of the local lock is unchanged |
| `audit/functions.py` | As strict. `append_line` also records its tile, and by default does no further work |
| `integration/test_debugging.py`, `test_constant_series.py`, `optional_packages/test_raster_masks.py` | Stricter: only `xfail` and `long` marks were removed |
| `integration/stores/test_paged_listings.py` | As strict. Only an import changed |

That test of the close missed four defects of 633d78ef. Each is fixed, and the first three have a test.

| Defect | Fix |
| --- | --- |
| A displaced client that stalled just before its manifest made its older values the latest checkpoint, even after the next cluster had written one. Only a prune fenced it | An automatic write creates no manifest if another has appeared since its start. A write by tasks then starts again, which fails in a displaced client. One that needs no task or read could still succeed in a suspended client that has not yet received its rejection |
| With fewer nodes than replicas, the final write was skipped, and `reorder down` exited with status 0. After a failed write, `close()` only logged | The last driver writes the committed names without tasks. If that fails, as after the loss of a block, `close()` raises and `reorder down` exits with status 1. No driver can attach without a node, so that case only warns |
| A client in the closing process that had failed prevented the standby's final write | The standby writes |
| `reorder down` skipped the write silently if an election took over 3 s | It waits for `--timeout`, and then reports the failure |

| Trial on a `LocalCluster` | Result |
| --- | --- |
| `reorder down` with a live client, with and without data directories | The same status, errors, names and recovered arrays as at bf7591fc. With `checkpoint=` too |
| Two nodes wait to join behind a launch with effects of 7 s, and all three members get SIGTERM | The launch finished, and the stored array was intact on the two new nodes |
| 150 returned `UnicodeDecodeError`s of 2 MB, and `find_failures` for a `SyntaxError` of 600 kB | The types and messages were kept, and a use of an omitted value raised |
| A delayed call with an effect loads or changes a lazy, cached or loaded netCDF dataset | The three loads passed, and the three changes raised |
| Six alternating rechunks of 50 MB on two nodes of 256 MiB | Equal to NumPy |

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

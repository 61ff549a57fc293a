# Audit of release 0.5

## Problem

The recorded histories of `tests/audit` reached no failure domain, scratch, checkpoint, refill, cached rechunk, demotion, handle or read-only client.
Every program also began with a durable sync, so a cluster without one was never audited. The audit was extended by a model that wrote none of these
mechanisms. It now has 79 schedules, 16 of them new.

## Promises and their checks

The promises are those of the requirements (P1 to P10) and of the manual. [Promises](../../docs/internals/promises.md) has the tests of each.

| Promise | What the checker requires | Schedules | New |
| --- | --- | --- | --- |
| P1, P3, P8: one error, of the earliest launch and tile, at its line or the next sync point | Type, line, tile and message | All | |
| P2, P6, P9: reads show a prefix of the program | Each digest equals that of a sequential NumPy model | All | |
| P4, P5: one crash loses nothing and raises nothing | No `ClusterError`; a new client recovers a state from the last commit on | All with the tolerance `none` | |
| P7: the window is bounded | Peaks of the window and of each node's memory | `small_window`, `small_memory` | |
| 10,000 tasks fail while a node or a rack crashes | One error, of tile (0, 0), and the state before it | `mass_failure`, `rack_mass_failure` | Racks |
| The loss of a rack with its coordinator costs only time | As P4, for one of three racks that is killed or paused | `racks` | Yes |
| A checkpoint is atomic, incremental and safe to prune | Six restored arrays have one digest: that of the last checkpoint that returned, or of the interrupted one. `verify` passes after each prune | `checkpoints`, `object_store_checkpoints` | Yes |
| Lost blocks are refilled | No `DataLostError` for an array that is unchanged since its checkpoint, after 2 or 3 of 5 nodes lose memory and disk. One with a later write is right or lost | `refills` | Yes |
| The next allocation resumes the published names | On 2 to 4 empty nodes, all names are those of one moment. After a close, the wall time or a durable sync, no returned `publish` is missing. After a crash, none that preceded the last checkpoint but one, or is 30 s old | `allocations`, `wall_times`, `automatic_checkpoints` | Yes |
| Scratch survives any nodes and its client, and is cleaned up | Values; no `DataLostError` for a rechunk in scratch after 2 to 4 of 4 nodes are wiped; nothing remains once a last client has dropped everything | `scratch`, `scratch_losses` | Yes |
| A cached rechunk, and functions and stencils that replace it, keep their values | As P2 | `cached_rechunks` | Yes |
| A demotion, a drain or a join repeats no effect | Each tile's effect is recorded at most once | `slow_hosts`, `effects_during_drains` | Yes |
| A read bypasses a block | It has the model's value, leaves the error pending unless it reads a squashed write, and shows no write that `cancel()` undoes | `nonblocking_blocks` | Yes |
| A read-only client gets one committed value | Two partial downloads form a value that was current during `get_published`. `DiscardedArrayError` needs a later `publish` | `readers`, `readers_during_drains`, and five others | Yes |

## Each new check can fail

`python -m tests.audit.campaign --planted-bugs` plants each bug in every process, and records up to eight histories.

| Planted bug | Found in history | As |
| --- | --- | --- |
| Failure domains are ignored | 2 | An error after one rack |
| The wall time is ignored | 1 | Older names are resumed |
| The oldest checkpoint is resumed | 1 | The same |
| A checkpoint keeps one array of its parent | 1 | A wrong value |
| Nothing is refilled | 1 | `DataLostError` |
| A refill ignores partial writes | 1 | A wrong value. The first workload had too few such writes to show it |
| Live arrays in scratch are deleted | 1 | `ScratchError` |
| A dead client's arrays in scratch are kept | 1 | Objects remain |
| Effects are not paused before an epoch | 1 | A repeated effect, under a slow host, once the tasks were 17 times longer. With drains, only 1 of 14 histories showed it |
| A bypassing read raises the block's error | 1 | That error |
| A reader caches the catalog | 1 | `DiscardedArrayError` without a later `publish` |

The check for lost arrays in scratch is that for refills, and has no planted bug of its own. Cached rechunks add no check.

## Campaigns

231 histories with new seeds, of 8 to 25 s of faults each, on real processes on four cores of a loaded host. They cover all 79 schedules and both modes, on
successive commits from d80cecbf on. About 50 further histories, with which the new statements were debugged, are not counted.

| Recorded | Count |
| --- | --- |
| Statements; verified reads; task errors | 61,795; 14,517; 1,355 |
| Faults and changes of membership | 1,051 |
| Killed nodes, drivers, executors, coordinators, hosts | 301, 87, 74, 66, 21 |
| Racks killed; paused | 41; 9 |
| Simultaneous losses of several nodes with their disks; refills | 55; 102 |
| Allocations ended by a crash, the wall time, a close, a close after a killed client | 11, 6, 5, 5 |
| Launches of 10,000 failing tasks; those during which a node or rack was killed (counted only in the last 52 histories) | 290; 30 |
| Checkpoints; prunes; killed prunes | 1,066; 24; 17 |
| Rechunks into the cache or scratch; final collections of scratch | 364; 20 |
| Demotions; drains with a join; effects that were checked for repetition | 18; 34; 2,728 |
| Bypassing reads, of them past a failing launch; cancelled blocks | 825, 78; 13 |
| Verified downloads of a read-only client | 2,557 |

The longest statement took 28 s: a launch with effects on a host at a twentieth of its speed, whose demotion waits for that launch.

## Violations

No history had a wrong value. The histories that debugged the audit found two violations, and the 231 no further one.

| Violation | Cause | Outcome |
| --- | --- | --- |
| A cluster that was closed just after its client was killed lost the names published since the last checkpoint, silently | The standby's last step returned if the status still listed a driver | Fixed: it attaches anyway, and the leader detaches the client, also a responsive one. The review of that fix found that `reorder down` wrote no final checkpoint, so it now runs the same step |
| `restored += stored`, then a checkpoint, then the loss of both holders raises `DataLostError` | The array is an expression, and a refill restores only versions that the checkpoint holds | A known issue. A fix has to bind the array to the checkpoint, which the [refill](../decisions/refill.md) rejected for launches in flight. The `refills` workload therefore has no such expression |

Four reports were errors of the audit, one of them among the 231: a failing `x **= y` was not recorded as a write of `x`; the reader transposed three dimensions
wrongly; a resumed name rightly discards a reader's value; and `sync()` rightly raises for an array in scratch after a durable sync.

## Not checked by histories

- Real schedulers, several machines, NFS and Lustre. An allocation is a `LocalCluster` whose nodes report a job id and an end time. The replacement of jobs and `adapt` have only their tests.
- Scratch on an object store, a full or damaged scratch or checkpoint store, two clusters on one URL, and `URL/durable`.
- The exact bound on what a crash loses. The checker allows 30 s.
- The amount of repeated work (P10), and that a bypassing read does not wait, unless the block fails.
- xarray objects in checkpoints and downloads, dtypes other than `int64`, several threads, `client.cancel()`, and `recover_variables`.
- Power loss, slow disks and random packet loss, which only the simulator has.

## Repeating it

```sh
python -m tests.audit.campaign --sample --jobs 6 --duration 20 --seed NEW_SEED
```

That is 95 histories: each new schedule in both modes, and each other one once. With `--jobs 3 --duration 12` they took about 15 minutes on four cores, from which
about 12 minutes on ten cores is an estimate.

## After the last change of the runtime

At 378a6864, that command with `--jobs 7 --seed 7100` took 8 minutes at a load average of 60. It ran 95 histories with 1,461 faults, 41,690 statements, 7,676 verified reads and
916 verified downloads, including 7 resumed allocations, 30 refills and 22 launches of 10,000 failing tasks during a crash.

One history was flagged, by [an error in the checker](../bugs/audit-ignores-rollback-into-snapshot.md). Its unchanged record passes the corrected checker. A second reader
checked that change: the new branch accepts one state, which is the previous snapshot, still refuses the rollback of a committed line, and leaves every other rollback as it was.

A run of the quick tests beside it had one failure, and was cut off before its report. The retained directories suggest
`test_release_waits_for_all_readers_of_its_block_and_for_few_others`, which then passed in 297 runs under the same load. The cause is unknown.

The next run failed `test_name_search_never_delays_a_drop`, which then failed 15 of 142 repetitions, and 2 of 70 at bf7591fc. On Python 3.11 an allocation inside the dashboard's search started a garbage
collection, whose callbacks let the program's thread drop an array that the search still held. The search now suspends the collector, and the unchanged test passes 250 of 250.

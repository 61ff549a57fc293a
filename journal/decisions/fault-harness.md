# A black-box fault harness

## Problem

The other fault tests were written with knowledge of the implementation, and each kills one process at one chosen
point. The audit in `tests/audit` was written from the requirements, the manual and the docstrings, without reading
`src/`. It has to decide whether *any* record of calls and results is allowed, including after the driver has died.

## Design choices

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What is a program? | Lines of Python, each compiled with its own line number, beside a NumPy line | An interpreter of operation records: every fault would name the interpreter's line, so the exact line could not be checked |
| When is the history written? | Before a batch, and after each sync point or error | After every statement: a file write stops runahead, so no prediction would ever be tested |
| How is a non-deterministic function checked? | It returns one random constant per tile. A first pass collects the constants from reads, and the model then mixes them into the other arrays | Comparing two reads: misses a derived array that was computed from an earlier execution |
| What may a new driver recover? | Any single state from the last observation to the last statement that can have run, jointly for arrays, published names and the Zarr store | A check per array: accepts a torn state |
| What may overlapping failures cost? | Four tolerances, fixed per schedule | One lenient rule: would accept `ClusterError` after a single failure |

The rejected options were rejected by reasoning, not built. The checker is tested by 20 mutations of a real history, in
both modes.

## Campaigns

All ran on a shared 32-core machine at load averages of 30 to 110, with four or five clusters at a time.

| Code | Histories | Statements | Histories with a violation |
| --- | --- | --- | --- |
| Working tree, before the fixes | 100 | 45,504 | 3 lost durable arrays, 3 hung, 1 checker error |
| Working tree, while the hang was fixed | 28 | 29,839 | 1 hung (started before the fix), 2 checker errors |
| 7b54917 | 120 | 65,960 | 0 |
| 82346fe, stricter checker | 60 | 37,940 | 0 |

In total: 22,897 verified reads, 4,758 task errors, 418 recovered states, and kills of 1,424 nodes, 296 coordinators
(206 leaders), 175 drivers, 172 executors and 60 hosts; 316 pauses, 156 interrupts and 144 restarts of the whole
cluster. No history had a wrong value or a wrong error. Six reads could not be verified, because the random array that
they depended on was lost before it was read.

One further campaign was abandoned after 33 histories. Five had failed in `decode_exception`, because that file was
edited between the start of their clusters and of their drivers. Later campaigns ran from an exported commit.

## What was found

| Finding | Found by |
| --- | --- |
| Repair restored the second copy of a durable array only in memory. After each node had been wiped and repaired in turn, a restart lost it | `both_holders_killed`, 3 of 4 histories. Fixed in 048875e; now `restart_after_repair` |
| After a node rejoined, a task waited forever for a local copy that had been discarded. No timeout fired | 4 of 128 histories, in three schedules. Fixed in 2f54118; 0 of 180 since |
| An update of a durable array was not durable if its old version was still shared or had never been stored. A lost array also blocked updates of durable ones | Short programs written against the manual's sentences; now `test_audit_durability.py` |
| An array used in a forked process, or after its cluster was closed, blocked for over 25 s; a stopped executor stalled a launch for as long as it was stopped | Ordinary misuse, tried one call at a time. Fixed |

## Wrong guesses and harness bugs

- The first hang followed a double failure, so I blamed a lost block. The next two followed a single crash and mere pauses.
- I derived the launches in flight from `launches_dispatched`, which counts replays. The check now uses
  `window_peak_launches`.
- I took printed output as proof that a statement had finished. Ctrl-C can arrive after the launch is confirmed and
  before its result is assigned.
- I expected random programs to find the durability gap once the checker enforced that promise. Sixty histories did
  not, probably because nearly every commit also drops some other durable version. Reading the manual found it at once.
- The fault that kills the runahead process never found one alive in these campaigns. Node crashes with a live
  runahead process occurred 30 times.

## Second audit, at 66d0d33

`python -m tests.audit.campaign --jobs 10 --duration 20 --seed 2027`, from a clone, again without reading `src/`:
120 histories, 92,692 statements, 11,733 verified reads (3 unverifiable) and 2,455 task errors. The faults were kills of
682 nodes, 180 coordinators (121 leaders), 137 executors, 87 drivers, 42 hosts and one runahead process; 187 pauses, 66
interrupts, 12 added nodes and 76 restarts of the whole cluster. No history had a wrong value. Three had a violation.

| Finding at that commit | Evidence |
| --- | --- |
| A node restarted with corrupt segments, the status showed no repair, and the crash of another node then raised `DataLostError`, also for a durable array. Probably an unverified segment counts as a copy | One `added_nodes` history. With a corrupt disk at every restart, 4 of 14 histories; with only current or empty disks, 0 of 6; with the usual mix, 0 of 24 more; on an idle cluster, 0 of 12 |
| After a node crash and `cancel()`, the next read waited for over 60 s without an error. A second read returned the right value | 7 of 7 runs of a script that cancels random writes and kills a node every fourth round. None in 528 rounds without kills or 108 without `cancel()`. Two shorter scripts did not reproduce it |
| Harness bug: repair never ended, because a reference cycle through a `DataLostError` kept the lost arrays live until a full garbage collection | Both precise `both_holders_wiped` histories. With the cycle removed, the arrays were freed at once in 6 of 6 histories, and the schedule's four seeds pass. The checker is unchanged |

Scripts probed the promises that the workload does not exercise, and found nothing else:

| Promise | Cases |
| --- | --- |
| `cancel()` | An endless task with a killed or paused node or a killed leader; a pending error; no output or effect of a later launch |
| An orderly stop | `close()`, `reorder down`, SIGTERM and SIGINT; under load; after a node was killed, paused, wiped or added; without a coordinator majority |
| Sticky durability | The seven programs of the first audit; writes through views and `out=`; a crash, error or `cancel()` before the commit |
| Recovered durable arrays | Six successive clients, with a wipe and restarts between them; exit by an exception and by SIGKILL |
| Predicted reads of files | `np.load`, a memory map and `np.fromfile`, also with node kills; text, NetCDF and Zarr files that the program writes |

### Review of changed fault tests

| Change | Verdict |
| --- | --- |
| `choose_executor` waits for an executor (82346fe) | Stricter: the round used to inject nothing |
| `window.load != Load()` (66d0d33) | As strict: each field alone still reports a leak |
| `disk_limit="1GiB"` in the spilling test (75c3db0) | Looser. With the default limit the program is now refused, 3 of 3 times: it needs 503 MB of 491 MB. It passes with 640 MiB, and still checks three times the memory |
| Two planted bugs checked only by fixed seeds (a64bdd8) | Looser: the seeds of `never_retry_repair` no longer detected it. Seeds were added, and the test now plants both bugs |
| 450 mixed seeds instead of 600, plus scenarios (10ee5de) | Fewer mixed seeds. The omitted 150 pass |
| The simulator's window check skips interrupted launches (10ee5de), accepts any tile for a failing power through a view (f71306b), and waits longer for stability after the last fault (1d2098d, a64bdd8) | Looser in those cases only |

## Third audit, at 898aab6

The same campaign and seed with `--jobs 11`, run once, from a clone, without reading `src/`: 120 histories, 72,043
statements, 9,125 verified reads (1 unverifiable), 1,810 task errors and **no violation**. The longest stall was 12.9 s.
The faults were kills of 633 nodes, 159 coordinators (114 leaders), 133 executors, 83 drivers, 39 hosts and one runahead
process; 183 pauses, 67 interrupts, 12 added nodes and 68 restarts of the whole cluster.

| Finding | Fix | Recheck |
| --- | --- | --- |
| Corrupt segments counted as copies | a774823 verifies restored segments first | With a corrupt disk at every restart: 0 of 8 histories (97 restarts); 4 of 14 before |
| A read hung after a crash and `cancel()` | a774823 commits before that read | The same script in both modes: no hang or wrong value in 120 rounds; 7 of 7 runs hung before |
| New: simulator seed 102 of `released_shards` raised `NodeLostError` after a series of single failures, with `commit_interval=1000` | c93b851 commits what has retired | Seeds 0 to 899 pass, with the simulator as it was before that commit |

The last fix came after the campaign had started. At c93b851 only ten of the 30 schedules were repeated: 40 histories,
17,647 statements and no violation. Eight more histories with a corrupt disk at every restart (101 restarts) also passed.

Seed 102 had been listed as detecting a planted bug, but it also failed without that bug, at a432219 too. The search in
`planted_bugs.main` counts any failure as a detection; `test_regression_seeds` exposed it. I guessed that the recovery
timer was never reset; the cause was that no commit was attempted between replays. Twelve runs on real clusters, with two
or eight restarts each, did not reproduce it.

### Review of changed fault tests

| Change | Verdict |
| --- | --- |
| The workload drops its references to errors (cc2c88d) | As strict: the checker and the recorded events are unchanged |
| `test_regression_seeds` plants each bug (cc2c88d) | Stricter. Seeds 252 and 350 detect `never_retry_repair` |
| Seeds 102, 420 and 880 added (a774823) | Stricter: seed 5 stays, and 420 and 880 fail only with the planted bug. Seed 102 does not detect it, but covers c93b851 |
| The spilling test uses the default `disk_limit` again (a774823) | Identical to the test before 75c3db0. It passes because the default grew from 16 to 20 times `memory_limit` |
| `is_stable` also waits for a pending epoch and reported link failures (c93b851) | Looser: the next single fault, and the sync after the last fault, can start later; stricter in the leak check. Seed 102 still fails on the old source with it |

## Fourth audit, at c93b851

`python -m tests.audit.campaign --jobs 11 --duration 14 --seed 106`, run once from a clone: 120 histories, 48,273
statements, 6,377 verified reads, 421 node kills, 121 pauses, 43 cluster restarts and no wrong value. **Two histories failed.**

- `small_window`, P7: around a node's pause the window held 9 launches (limit 8) and 36.6 MB (limit 33.6 MB). Simulator
  seeds 79 and 146 also exceed the launch limit by one, but the simulator skips that check after a recovery.
- `restart_after_repair`: for 120 s every `sync(durable=True)` raised `DataLostError`. Probably a harness bug: the workload
  never releases the fault that keeps a lost, non-durable array live.

## Fifth audit, at a6b5929

The same command, run once from a clone after the P7 fix: 120 histories, 49,538 statements, 6,719 verified reads, 436 node
kills, 127 pauses, 51 cluster restarts, **0 violations**. A seed does not fix the timing: `restart_after_repair` passed with the
old workload. A script confirmed that harness bug (`sync(durable=True)` fails until `fault.release()`); b581e8d fixes it.

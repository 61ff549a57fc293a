# Audit of fusion, the cache and the driver's transfers

## Problem

Fusion, the result cache, partial copies, finished passes and the driver's data connections were new, and the audit's
histories reached none of them on purpose. In the [last audit](audit-of-restricted-replay.md), reading the code found more than
random histories did. So the code was read first, and each suspected hole was tried on a local cluster.

## Defects

The first four have one cause. An executor restores its state when a *task* ends, and "a launch sees only the state of its line"
rested on a task having one launch. A chain has up to 32. Each gave a wrong value without an error, and only when the launches
happened to be fused. The fusion tests compared values of pure functions, so they could not see it.

| | Defect | Example | Fix |
| --- | --- | --- | --- |
| A1 | A setting that one launch made reached the later ones: `np.seterr`, print options, warning filters, `os.environ` | An error of the next launch was hidden. A sum of 780 came out as 429 in precise mode and 263 in deferred mode | A function that names a setter is not fused. A chain's task also compares the settings before and after, at 45 µs for each copy |
| A2 | A task loads all functions first, and cloudpickle keeps one object per class, so every launch saw the last value of a class attribute | `Parameters.k = 2` from the 26th of 60 launches on gave 119, not 95 | Launches with a class that is pickled by value fuse only if their pickles are equal |
| A3 | A function of an installed package was fused, although the manual excluded it | The package's state passed between launches. After an edit and a reload, 6 launches that had returned ran again with the new code | Not fused |
| A4 | Only an executor's first task of a kernel was checked for changed captured values | A change that depends on the data, in a second chain: 508, not 112 | Every task of a chain is checked. A capture of 20 functions takes 19 µs |
| A5 | The order of a package's dictionary was not compared with the fresh import | Tasks iterated in the old order | The order is compared |
| A6 | Repetition also predicted a function of an installed package, as it did in release 0.2. A reload changes no descriptor, so predictions with the old code were adopted | 89 to 91, not 95, in 4 of 6 runs. The fix of A3 exposed it | Not repeated. The fork still predicts such a loop |

For A1 the comparison alone misses a setting that a later launch of the chain changes back, and the list of names alone misses
a computed name. Only both together escape. Fusing only provably stateless functions would be complete, but the main job's filter
is not one of them. A captured value that a later launch of the same chain changes back is not detected either.

## Guesses that were wrong

| Suspicion | Result |
| --- | --- |
| A fused function gets a contiguous tile and an unfused one a strided view, so sums differ in their last bits | Equal bits for means, sums and products |
| A global counter, a captured list or array, or a default argument that is a cache, leaks within a chain | Detected in the first launch, and never fused. That led to A4 |
| A call that returns at once from a chain misses a change of the driver: a global, an array, a dictionary, an option, a variable, a new file | Right in both modes |
| A2 also affects a function that is computed again or forwarded inside its consumer | No: each is loaded just before it runs |
| A cached result and an evicted one give other bits, or a view finds the cache entry of its base | 13 consumers of 5 kinds of result at 2 capacities, before and after an eviction: equal bits |
| A store that is replaced and opened again finds the old cache entry | No. It is now a statement of the audit |
| A result of `ro.map` that is loaded without a copy is read-only or unaligned | No |
| A partial copy joins bytes of a lost block with other bytes from its replay | By reading: a replay with another digest falls back to the full replay, which discards the version's id |
| Bucket sorts mishandle NaN, NaT, signed zeros, ties or extreme integers | Right. Complex numbers and strings are refused if they do not fit, which the manual now says |
| The sort of `float16` is wrong | It is, for one vector of 240,004 elements with many NaN and ties. So is that of NumPy 2.4.6 alone on this processor, unless `kind="stable"`. Not worked around |

Of 22 kinds of change to a package's state, 20 reached the tasks. The others were A5, and a deleted global that the package looks up in `globals()`.

## Keys and nonces

No defect, by reading and the unit tests. Power loss was not injected.

- **Log.** Each rewrite draws a salt, and so a key. Nonces are random, and compaction keeps the frames per key far below 2^32. A retry
  after a failed write repeats ciphertext and encrypts nothing again. A torn frame, or a tail of zeros, fails its tag, and the replica then does not vote.
- **Migration.** Opening a log rewrites it by sync and rename, so a power loss leaves the old file or the new one, and both open.
  The old plaintext stays in the file system's free blocks.
- **Limit.** Frames are not numbered, and a plaintext file is accepted. The encryption hides the log from a reader of the
  disk, and does not protect it from a writer.
- **The client's access key** has 32 random bytes per client, and travels only in an upload's lease. The client is the owner of
  a connection although it dials, so the two directions keep distinct keys. Both ends add a salt, so counters never repeat under a key.

## Review of changed tests

| Test | Verdict |
| --- | --- |
| Searches of the coordinators' log for credentials | **Too weak**, also before the encryption: large descriptions are compressed, and no test published a dataset from S3 or opened NetCDF over HTTP on a cluster. They now decrypt and decompress, and the two new ones must find the location |
| `retry_runs_in_full_if_a_kept_tile_is_stale`, case (36, 7) | Valid. With the old rule planted, it alone fails. In 16 runs of 8 cases, (24, 4) among them, no tile was stale. 7 of them reused and checked nothing, so `stale_reissues == 1` does not hold for every case |
| The object-store tests, split into a package | Every function is kept. Two decrypt the log, and one forwards more arguments |
| `replica_that_lost_a_cut_forms_no_quorum` | As strict: the flipped bit destroys the same record or an earlier one. Timeouts are unchanged |
| `program_has_the_same_effects_at_any_capacity` | As strict, with more capacities. A cache hit proves as well that a result was not stored |
| `short_loops_stop_being_predicted`, the executor probe, the summary comparison, the inherited variable | As strict. They follow intended changes |
| Tests of `send_bulk` | They went with that method |
| The simulator's `check_input` and bulk reads | Stricter. Reads now finish in parts, so each seed is another run than before |
| The simulator's wait for a repair, and its killed executors | As strict, since the wait only gets longer; stricter |
| `drain_hands_over_the_blocks_that_exist` kills both holders at once | A change of timing, which establishes the loss that the test is about. Its assertions are unchanged |
| Many cases are now marked `long` | Their bodies are unchanged, but the evidence for P9 and P10 is now mostly in `make test-all` |

No fault test's limit or seed was relaxed.

## Histories

Five schedules are new: `fused_chains`, `fused_interrupts`, `cached_results`, `large_transfers` and `relayed_transfers`. Their
first 20 histories, of 8 s each, had 8,515 statements, 2,769 fused launches, 55 undone chains, 124 cache hits, 37 evictions, 204 large uploads,
102 large maps and 60 recoveries. No statistic counts the bytes of the driver's data connections: their use follows from the sizes and host labels.

The one violation was the checker's. Ctrl-C interrupted a deferred loop after its failing iteration had been launched, and the next
sync rightly raised that error. The checker now accepts that error, and no other, after such an interrupt.

Commit 3315ea4, with only A1 fixed, all 62 schedules in both modes, with and without host labels, 4 s, seed 11: 248 histories, 42,271 statements,
8,689 verified reads, 756 recoveries, 1,967 fused launches, 170 evictions, and no violation. So the histories found none of the six defects:
their fused function is pure.

Commit fcecaca, with all six fixed, the five new schedules, `predictions`, `changed_dependencies` and `transfer_processes`, 8 s, seed 12:
32 histories, 13,889 statements, 3,288 fused launches, 81 recoveries, and no violation.

## Final audit of 0.3.0

Another reviewer, who wrote none of the code, read the last changes: a task's wait for memory, the connections of a commit's copies,
the second fetch after an executor's death, plans with digests, the servers' clocks and the patches of platform packages.

| | Defect | Example | Fix (122814c) |
| --- | --- | --- | --- |
| B1 | A class that the program had replaced stayed in an executor's `__subclasses__()` until a garbage collection | 3 of 12 launches were wrong, and the tiles of one differed: 4 and 7 | A collection when the subclasses change. Then 0 of 120 in four variants |
| B2 | The subclasses of a class of the script were not sent, as in release 0.2 | 0, not 3 | `PicklingError` |

Both were silent. Three known cases still are, and the manual now lists all of them: a platform function that is replaced by another
installed one (`np.cbrt = np.exp2` gave 80, not 90), a deleted global that its package looks up in `globals()`, and a change that a later launch of a chain reverts.

| Suspicion | Result |
| --- | --- |
| A task that waits for memory releases its output, which already holds fetched parts | By reading: each transfer retains that buffer. 12 shuffles of 201 MB on three nodes of 256 MiB, with 11 killed executors or transfer processes, were right |
| That wait hides an error, or outlasts a pause or a kill | Right values and the least tile's error with tiles of 34 MB, also with a disk limit. A stalled disk was not tried |
| A patch of NumPy or SciPy that begins and ends inside a loop misses fused or predicted launches, or a retry | Right in both modes for a public function, an internal function and a constant |
| A record is sent from memory that was recycled after the check of its lease | By reading: it is encrypted before the check |
| A repeated plan accepts a copy that was not made, or publishes a parent's consolidated metadata early | By reading: staged objects are removed after the last copy, and only `to_zarr` of an array has parents, which are new |
| A server whose clock is two hours early or late hides a change | Detected. Without a `Date` header an unchanged store is refused too, as the manual says |

| Test | Verdict |
| --- | --- |
| The simulator's `_wait_for_repair` | As strict: `PROGRESS_TIMEOUT` bounds the added wait for a leader |
| The simulator's delayed tasks, its check of reservations, its fused kernels, and new scenarios for two planted bugs | Stricter. All 34 tests of planted bugs pass |
| The audit checker's interrupted loop | Accepts only that loop's line, type and tile. **Slightly weak:** a snapshot does not end the allowance, so the sync after a later error may use it |
| `iteration_after_the_last_has_no_effect_and_may_be_endless` | As strict, with one more case |
| `thread_pool_of_numba_is_not_an_effect`, which replaces a count of seccomp filters | As strict: it fails without the import hook |
| `retry_slow_increment`, the stub budget, the fake clock, the two tests adapted to NumPy and to a missing h5py | The same assertions |
| Interpolation between equal values, the 25 launches with subclasses, the void read | Stricter |
| The estimate of five tiles | Follows an intended change |
| `drain_hands_over_the_blocks_that_exist` | As judged above. It is now `long`, like more cases whose bodies are unchanged |

No fault test's limit, workload or seed was relaxed. The one unexplained failure of `the_packages_of_a_hook_and_of_an_item_have_the_clients_state` was very
probably the collision of two package names that a6ef19b removed: with that commit undone, the test fails at once, with an `AttributeError`.

Commit 72278a0:

- All 177 scripts of known defects pass, five of them in environments with the packages that they need.
- All 62 schedules in both modes, with and without host labels, 4 s, seed 1644: 248 histories, 47,865 statements, 9,525 verified reads, 776 recoveries,
  a longest stall of 12.1 s, and no violation.
- Twelve machines, profile `large`, both modes, 60 s, seed 31: 2 histories, 1,909 statements, 264 verified reads, a longest stall of 6.3 s, and no violation, even at
  tolerance `none`. Packet loss, power loss, partitions and slow disks were scheduled. The coordinators' log confirms 11 recoveries: one node was evicted for a
  closed connection and restarted, and one other node was evicted five times for silence, and returned each time, the last time after the history.
  No coordinator failed over, and no two nodes were absent together. No collected record shows the packet loss, the slow disks, or a loss of unsynced writes.

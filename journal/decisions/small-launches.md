# Small launches

The targets are 20,000 safe launches per second, and for a fallible launch of 16 tiles half of frisky's median latency and
less than its p99.

## The client's cost of a safe launch

Timings on the shared machine varied by a factor of two, so the changes
were compared by the bytecodes that the user's thread executes for one `a += 1.0`, including its share of the batch.

| State | Bytecodes | Python calls |
| --- | --- | --- |
| 7cd7d75 | 2,572 | 91 |
| With storage policies, atomic steps and payload accounting | 3,158 | 129 |
| A cached plan inside the general path (not kept) | 2,545 | 82 |
| A separate path for whole stored arrays (`frontend/aligned.py`) | 1,749 | 53 |

The cost is spread evenly: no function had more than 7% of it. That is why caching the plan alone only undid the
regression, and why the second path skips `Launch`, the scan of expressions and the policies altogether. It shares
admission and the queue with the general path.

## The nodes were next

With the second path, a quiet 32-core machine went from 10,300 to 12,400 launches/s, far less than the bytecodes
predicted. The window was full: a chain of 16 fused additions is one task, and its node and executor spend 1.1 ms on it,
one after the other.

| Stages per fused task | CPU seconds of node and executor for 20,000 launches (loaded machine) |
| --- | --- |
| 16 | 1.2 to 1.5 |
| 32 | 1.2 |
| 64 | 0.9 to 1.0 |
| 128 | 0.9 |

The limit is now 64 stages, with at most 17 stored inputs as before, so that a task's memory does not grow.

## The garbage collector

The log keeps each launch until it commits, so its objects reach the oldest generation, and a full collection takes
130 ms in a process that has imported xarray. That was 10 to 20 microseconds per launch. `Value` and the log records now
consist of untracked structs and tuples, which leaves about one full collection per 20,000 launches.

One tracked object per launch remained: `Origin` was a `NamedTuple`, and CPython untracks only exact tuples. As a struct
with `gc=False`, the collector's share fell from 10.7 to 4.1 microseconds per launch (loaded machine).

## One block for a small array

The figures below are from a quiet 32-core AMD EPYC virtual machine, with 4 nodes of 4 executors on 16 cores. Each range
covers three runs of 600 launches, alternating with 7cd7d75. frisky took 1.56 ms at p50 and 2.19 ms at p99 there.

A function on 16 small tiles ran as 16 blocks, and every later operation inherited them. The nodes and executors spent
7 ms of CPU per fallible launch, for about 0.05 ms of work.

| State | Fallible p50 | p99 | Safe launches/s |
| --- | --- | --- | --- |
| 7cd7d75 | 0.80 to 0.94 ms | 4.5 to 8.2 ms | 9,100 to 11,600 |
| 7cd7d75 with `runahead=False` | 1.84 to 2.39 ms | 2.6 to 3.2 ms | |
| One block, `runahead=False` | 1.44 to 1.48 ms | 2.0 to 2.6 ms | |
| One block | 0.70 to 0.85 ms | 3.7 to 4.9 ms | 15,500 to 21,900 |
| Also the stride predictor and an untracked `Origin` | 0.77 to 0.92 ms | 1.9 to 2.5 ms | 17,700 to 22,600 |

The block count of a user's function now follows its measured time (`frontend/block_policy.py`). Three problems shaped
the rule.

- **Values must not depend on timing.** A sum adds one partial result per block, so a reduction that inherited measured
  blocks would change in its last bits from run to run. No plan therefore takes block boundaries from a small version,
  except that of a small elementwise result, whose values do not depend on them.
- **One block is a barrier.** Gathering after every function would make uneven tasks wait for each other, which is what
  runahead avoids. An elementwise chain keeps the blocks for its first 32 launches. It counts launches and not time, so
  the fork plans the same.
- **Absolute thresholds failed.** On a loaded machine an empty task takes 1.3 ms instead of 0.3 ms. One block is kept
  while it takes less than twice the mean of the separate ones.

The cost is one slow launch if a cheap function meets data on which it is slow, until the node has split the block. With 8
tiles on 8 executors, that launch took 0.41 s instead of 0.05 s, 0.93 instead of 0.3, and 4.0 instead of 2.0.

## The p99 was the fork

With one block the median was near the target, but the slowest launches were the one that forks (13 to 20 ms) and the next
ones (5 to 7 ms). Without runahead the tail was good and the median was not: two threads and two processes each spend
0.4 ms in turn, on cold caches.

A loop that repeats its launches can be predicted from the serials of their versions alone (`runahead/repetition.py`). The
window already verified predictions byte by byte, so the predictor needs no trust.

- The first version replaced a running fork. A test with random steps then lost a hit, because two equal steps looked like
  a loop. A fork's cost is already paid and it knows where the loop ends, so it now stays, and only the line's next run
  avoids it.
- The last predictions of a loop are always wrong. A discarded task that may have changed a library costs a new executor,
  so such functions are left to the fork, as are blocks of more than 10 ms.

On 20 steps over 4,096 tiles, alternating in one cluster, the predictor took 0.102 to 0.125 s (median 0.109) and the fork
0.107 to 0.133 s (median 0.116). The executors limit that loop.

## What remains

Each launch then woke the I/O thread twice, and sent its own `Free`. One wake-up, and frees that travel with the next
dispatch, were measured only together with changes to the executor. `python -m benchmarks.small_launches`, three runs
before and three after, on two machines of the same kind:

| State | p50 | Against frisky | p99 | frisky's p99 |
| --- | --- | --- | --- | --- |
| Before | 0.96 to 1.10 ms | 1.8x to 2.1x | 2.5 to 2.8 ms | 2.8 to 2.9 ms |
| After | 0.77 to 0.79 ms | 2.1x to 2.3x | 2.0 to 2.2 ms | 2.3 to 2.7 ms |

The driver is the limit: its two threads share the interpreter lock, and their CPU times add up to the latency. The slowest
launches are the first three of a loop, which are not predicted.

Safe launches miss the target in most runs: medians of 16,700 to 19,600 per second, against 9,400 to 10,400. One launch
takes the user's thread 30 microseconds in a batch that runs alone, and 41 to 54 in a long loop, plus 7 to 9 on the I/O
thread. Two guesses at the difference or the rest were wrong:

- Calling the lowering directly, without NumPy's dispatch of `+=`, changed nothing (30.0 against 30.6 microseconds).
- Freeing a batch's unfused launches at retirement instead of at the commit left the CPU time in its range. It was removed,
  because the error of a failed replay could then only name the batch's first launch.

## ro.map

Results first travelled as base64 text, in one report at the end of the launch. 64 results of 4 MB took 3.5 s, against
0.7 s for Dask (loaded machine, 8 cores). As bytes, sent when each task ends, they take 1.0 s. On a quiet machine with 16
cores they take 0.52 s against 0.27 s: each byte is still copied through the executor's socket, the node and TLS.

Four or 16 blocks per executor instead of one did not shorten 256 or 128 log-normal items, because nodes already split and
steal slow blocks. With 40 items of 0.3 s, one of three draws went from 1.37 to 0.88 of a greedy schedule. It was not kept.

## Version is frozen except for its id

Expressions hold their `Version`, and the descriptor is encoded straight from them in one call. An id outside the struct
would need a copy of every expression, or a Python hook per version, at each dispatch. `VersionTable` therefore remains
the one writer of that field. The alternative was not built.

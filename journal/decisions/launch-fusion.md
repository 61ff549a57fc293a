# Fusing consecutive launches of a user's function

## Problem

T1, T3 and T6 had gained nothing since release 0.1. A task of T3 spends half of its time in the function when it runs alone, and a fifth
when all executors share the memory bus. The rest stores, hashes and schedules a result that the next launch reads once and drops.

## Options

| Option | Verdict |
| --- | --- |
| The forwarding of results that do not fit (`recomputed-results.md`) | Rejected. It costs a fork and a blocking pass per chain, which is more than T3 takes. Its intermediates are expressions that stay valid; these must not outlive the chain |
| A node hands an executor the waiting tasks of later launches | Rejected on paper. Any intermediate may be read or committed, so each would still be stored and hashed |
| Retire an intermediate as an expression of the chain's input | Rejected on paper. Every reader, cut and description would have to know of it, and the input would stay alive |
| The window dispatches one stage for several entries, which retire together with the drops of their intermediates | Chosen |

The window could already queue a complete, unretired launch again, for a new epoch. Using that for every irregular case leaves one
invariant to get right: no retired state names a version that was never stored. The nodes and the executors' checks see an ordinary
per-tile stage with one function, so no message was added. The two kinds of forwarding share their rule (an unseen run that is
withdrawn after any fault or stall) and the executor's tile loop, but no planning code.

- **Digests.** The last launch has the digests that it has unfused, so both kinds of replay verify it. An intermediate has none, and
  the program cannot have seen it.
- **A returned call can run again** without any node's loss. A function that then fails is not reproducible, and gets
  `RecomputationError`. Fusing only provably stateless functions would exclude this, but also the functions of T1 and T6.
- **Only chains run ahead of a chain.** The first version also fused behind a slow launch. Undoing such a chain would have squashed
  minutes of younger work.

## Each change by itself

An 8-core virtual machine, at half the usual sizes. Each row alternates three times with its own control, and lists the medians of
those runs, because the machine's speed drifted by up to 1.5x between series. Every result is verified.

- T3: `task_throughput --systems reorder --cores 8 --nodes 2 --tiles 2048 --rounds 5`
- T5: `sustained_throughput --nodes 48 --tiles 384 --cores 8 --duration 4`
- T6: `precision_cost --nodes 6 --workload short --repeats 3`
- T1 and T2: the main job at 240 x 721 x 720, on 2 nodes of 4 executors

| Change | Work | Without | With |
| --- | --- | --- | --- |
| Fusion, with all that follows | T3, precise, ms | 107, 91, 99 | 55, 53, 50 |
| | T3, deferred, ms | 85, 79, 86 | 43, 42, 40 |
| | T5, 1,000 tasks/s | 39, 29, 32 | 443, 489, 468 |
| | T1's filter loop (3 of 4 launches fuse), s | 0.37, 0.38, 0.54 | 0.30, 0.29, 0.42 |
| | T2's filter loop, s | 0.33, 0.28, 0.45 | 0.28, 0.28, 0.30 |
| The bounds of a `range` end the last chain | T3, precise, ms | 101, 85, 87 | 55, 53, 50 |
| A launch that has succeeded returns without a round trip | T3, precise, ms | 56, 57, 54 | 55, 53, 50 |
| | T5, 1,000 tasks/s | 370, 342, 334 | 443, 489, 468 |
| Yield to the I/O thread every 4 ms (not kept: chains got short) | T6, runahead, s | 0.47, 0.47, 0.35 | 0.69, 0.72, 0.65 |
| Yield after the first launch, and then after 64 | T6, runahead, s | 0.46, 0.39, 0.35 | 0.37, 0.36, 0.42 |
| | T3, deferred, ms | 42, 41, 45 | 37, 36, 42 |
| The executor's time decides what is fast (24 nodes on 4 loaded cores) | T5, 1,000 tasks/s | 14, 9 | 98, 73, 97 |

Log-normal tasks of 4 ms are not fused. They took 0.96 s with runahead and 0.95 s deferred, both before and after.

Against release 0.2 (9fe0683) on the same machine, at the commit "Yield to the I/O thread after two chains of launches". These include
the other changes of 0.3. T1 and T2 are `main_job --systems reorder --cores 8 --nodes 2 --shape 240 721 720`.

| Work | 9fe0683 | Now |
| --- | --- | --- |
| T3, precise, ms | 107, 108, 73 | 56, 43, 43 |
| T3, deferred, ms | 103, 88, 67 | 43, 39, 39 |
| T3, `commit_interval=0` (never fused), ms | 295, 252, 169 | 298, 188, 181 |
| T6, runahead, s | 0.38, 0.51, 0.40 | 0.31, 0.36, 0.30 |
| T6, deferred, s | 0.35, 0.38, 0.35 | 0.20, 0.21, 0.17 |
| T6, blocking (never fused), s | 0.67, 1.41, 0.64 | 1.00, 1.59, 1.44 |
| T1, s | 1.20, 1.24, 1.08 | 1.18, 1.14, 0.99 |
| T1, first run, s | 1.85, 2.33, 2.28 | 2.97, 2.16, 2.35 |
| T2, s | 1.01, 1.09, 0.99 | 1.54, 1.02, 0.89 |
| T2, first run, s | 1.65, 1.52, 1.24 | 2.18, 2.12, 1.91 |

Against release 0.1, T6 took 0.37, 0.36 and 0.42 s with runahead (0.58, 0.54, 0.47), and 0.26, 0.22 and 0.25 s deferred (0.43, 0.36, 0.38).
T5 committed 443,000 to 489,000 tasks/s (50,000 to 56,000). At full size on 16 of 32 cores, T3 took 69 ms against 119 ms, in the one pair of runs
that did not wait for the host's CPUs. frisky was not run again: its 1.88 s would make that 27x.

## Wrong guesses

- **That the end of a loop costs little.** A chain that passes the end is wasted, and its real part runs again. On 20 steps that took
  nearly the whole gain. The predictor now reads the bounds of a `range` from the frame, and remembers where a line's loop last ended.
  A loop over anything else gains only from its second run, or once it is long.
- **That the node's time of a task says whether it is fast.** With 48 nodes on 8 cores it is mostly the wait for a core. T5 then ran at
  either 30,000 or 530,000 tasks/s, depending on whether one early launch happened to look fast. The executor now reports its own time.
- **That deferred launches overlap with their execution.** The I/O thread did not get the GIL for 150 ms. Each launch releases it in
  `getcwd`, and takes it back before the other thread wakes, which restarts CPython's switch interval.
- **That a function which changes a setting of its process already depends on the order of its tiles.** One that calls `np.seterr` in
  a single launch does not, and in a chain the setting reached the later launches. The audit found this.
- **That a copy of each intermediate tile is free.** With T2's tiles of 32 MB a fused step cost as much as an unfused one. A result
  that nothing else refers to is now passed on as it is.

## Contiguous tiles: not built

Nanoseconds per byte for T1's tiles (240 x 16 x 28 float32) in a block of 67 MB, with 8 processes at once on 8 cores:

| Layout | Out of the block | Into it |
| --- | --- | --- |
| C order, one tile at a time (as now) | 0.22 | 0.22 |
| C order, 2 to 26 tiles at a time, in slabs of 1 to 240 time steps (6 combinations) | 0.27 to 0.37 | 0.27 to 0.31 |
| Each tile contiguous | 0.09 | 0.09 |

Presenting tiles in groups is slower. Storing them contiguously would save 0.27 ns per byte and pass. After fusion T1 makes three
per-tile passes instead of five, so that is 0.4 of its 6.2 CPU-seconds at half size, before the cost to the climatology, the regression, the
halo, the global mean and the writer, which read across tiles. It would also change every reader of a block and the segment format.

## Distance to the limit

- **T3.** Of about 45 ms, the first launch takes 5, the chain 22, the 18 calls that adopt it 8, and the commit 8. The functions alone
  take three quarters of the chain's loop. Dividing the chain would overlap the calls with it, for an estimated 3 ms. The rest needs a
  cheaper call, whose profile is flat: about 540 Python calls in the user's thread and 400 in the I/O thread.
- **T1 and T2.** The filter loop is a quarter of the job, and its first launch must run alone to be measured. The larger parts are the
  climatology and regression (1.4 of 6.2 CPU-seconds), the writer (1.1) and the stencil (0.8).
- **Launches that cannot fuse** are still slower than in release 0.1: T5 has 0.6 of its rate, and T6's blocking variant takes 1.5 to 2 times
  as long. See `../measurements/executor-costs.md`.

## Functions that seed their own generator

Since only provably stateless functions fuse, T6 took 1.5x and 2x the time of release 0.3: its function draws a duration from `random.Random(hash(...))`.
`default_rng([seed, *block_id])` is the usual way to draw per tile, and leaves no state either.

| Option | Verdict |
| --- | --- |
| Allow the modules, and detect a use of the global generators in each task | Rejected. The driver would plan on a proof that `np.random.normal()` breaks in every task |
| Prove that the seed is not `None` | Rejected. A seed is usually a variable |
| The modules may only be followed by a constructor with an argument, and the executor reports a use of entropy | Chosen. A chain that reports a property is undone, as before |

Callers that no executor checks, such as the one that omits a function's cache entries, use `is_deterministic`, which refuses generators.

`precision_cost --nodes 6 --workload short`, in seconds, on 3 loaded cores, alternating twice:

| | Blocking | Runahead | Deferred |
| --- | --- | --- | --- |
| Release 0.3 | 1.87, 1.58 | 0.67, 0.54 | 0.35, 0.32 |
| Before | 2.37, 2.00 | 1.60, 1.12 | 1.34, 1.06 |
| After | 1.76, 1.38 | 0.48, 0.41 | 0.33, 0.27 |
| Release 0.3, on 8 cores of an idle machine, three times | 1.18, 1.30, 1.22 | 0.41, 0.42, 0.40 | 0.26, 0.28, 0.25 |
| After, alternating with it | 1.15, 1.17, 1.33 | 0.37, 0.39, 0.46 | 0.24, 0.27, 0.34 |

A function that is not stateless, such as one of SciPy, still does not fuse.

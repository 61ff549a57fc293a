# Passes over memory in the main job

## Problem

M6 took 1.7 times its [roofline](main-job-on-two-hosts.md), and with ERA5's layout and five times the data in memory the job only tied
with Dask. A log of each task's CPU time and page faults, summed by stage, and `py-spy` samples showed passes that nothing needs.

## Each change by itself

Two hosts of two cores on a loaded Xeon with 300 MB of L3 cache, which hides much of the memory traffic. The figures are CPU-seconds of the
affected stages in the third job of a cluster, one run each; equal runs differ by about 10%. "M6" is 1.0 GB in tiles of 31 MB with ample memory.
"ERA5" is 1.14 GB in tiles of 64 MB with memory 5, where the anomalies are formulas and the functions' results are forwarded.

| Change | Job | Before | After |
| --- | --- | --- | --- |
| A rolling window with the default `min_periods` lets NaN propagate, and looks for constant windows only where neighbors are equal. `pad` of a stored array stays an expression | M6, xarray | 3.97 | 1.59 |
| The weighted mean takes constants and emptiness from two extrema, and tests its weights without their broadcast | M6, xarray | 1.15 | 0.78 |
| Reductions of one line over the same blocks run as one stage: 32 tasks in place of 384 | M6, arrays | 0.72 | 0.49 |
| An elementwise result is hashed strip by strip, in strips of twice the former size | M6, subtraction | 0.63 | 0.39 |
| The same for the shuffle's assembly | M6 | 0.34 | 0.30 |
| Contractions evaluate their computed operands in strips of 1 MB, and `np.where` blends without a branch | M6 | 0.85 | 0.97 |
| | ERA5 | 2.48, with 24,000 faults | 2.47, with 3,800 |
| An executor keeps its heap for the next task of the same stage | ERA5, system time of the stencil | 0.75 | 0.21 |
| A recomputed function's result becomes the next function's private tile, and [reruns](#reruns) are fewer. This includes the heap | ERA5, filters | 6.32 | 4.73 |
| A rerun compares only digests | ERA5, filters | 4.73 | 3.89 |
| Structure keys and shared reads are computed once per launch | ERA5, the client under `cProfile` | 1.47 | 0.94 |
| A lambda of an installed module can be proved stateless, since it is pickled by value | M6, xarray: executors replaced after the caught error | All | None |

The contraction's strips gain nothing on this processor. They stay because they remove temporaries of the size of a block, and an
[earlier measurement](main-job-on-32-cores.md) on 32 memory-bound cores gave them 1 s of 7.

## Together

`beyond_memory --cores 4 --rounds 1 --warmups 1`, with `--steps 240 --tile-bytes 31300000 --memory 10` for M6's layout (but a compressed
archive) and `--steps 1000 --grid 378 756 --memory 5` for ERA5's. The two commits ran in turn, three times, on the loaded Xeon, and every
result was verified. 9d12f51a also has other changes, to the cache and the shuffle among them. **Neither 32 cores nor Dask were measured**,
and these gains are too small for M6's target.

| Layout | Version | 49ff846a, s | 9d12f51a, s | 49ff846a, CPU-s/GB | 9d12f51a, CPU-s/GB |
| --- | --- | --- | --- | --- | --- |
| M6 | Arrays | 6.12, 5.99, 5.97 | 5.46, 5.55, 5.28 | 19.5, 19.7, 18.8 | 17.5, 18.1, 17.4 |
| M6 | xarray | 7.14, 7.59, 7.61 | 6.07, 6.19, 5.70 | 23.3, 24.4, 24.3 | 19.9, 20.5, 18.8 |
| ERA5 | Arrays | 8.42, 7.96, 6.87 | 6.12, 6.10, 5.70 | 20.9, 20.1, 17.3 | 18.2, 17.7, 17.0 |
| ERA5 | xarray | 10.74, 10.49, 9.30 | 5.49, 5.82, 5.45 | 23.9, 23.9, 21.4 | 17.1, 17.6, 16.7 |

## Reruns

A function whose result is not stored runs one tile twice in each executor, for each set of arguments. With 72 tiles on 32 executors that
is 44% more calls. A recomputation against known digests repeats nothing. When the figures above were taken, known code with other arguments
repeated only a task that held every 17th tile. The [review](review-of-kernels.md) removed that sample, since it lost results.

## What failed or was not built

| Idea | Result |
| --- | --- |
| Split the contraction's strips along the summed axis too, for longer contiguous rows | Built: 1.12 and 1.31 CPU-s against 1.13 and 1.38. Removed |
| A NumPy allocator that places a function's result in its block | Not built. As a `ctypes` callback, its `free` would run Python while an exception is pending. In C it needs a compiler at installation, and a second mapping that is detached if the function keeps its result. The hash would still read the block, so it saves 3% here |
| Chains of functions that are not provably stateless | Not built. Nothing is restored between the calls of a chain, and a returned call may run again |
| `np.einsum` for sums along a short last axis, four times as fast as `sum` | Not used. It has other bits than NumPy's `sum`, and reports no floating-point conditions |

## What stands in the way

Of the 14.4 CPU-s/GB of M6 with arrays, the job's two functions take about 3.5, the encrypted transfers 1.9, the compressed write 1.7, and the
five copies and hashes of results 1.1. No other item exceeds 1.2. Dask's run neither encrypts, hashes nor keeps a second copy.

- The xarray job keeps `window_means` alive during the write, so its commit copies the array twice: 1.0 CPU-s/GB.
- A new client replaces the executors that ran an unproved function for the last one. Each takes about 20 ms to start.
- Over a cached rechunk, the twelve monthly means are twelve launches that can fail, and the client plans each while the cores are idle.

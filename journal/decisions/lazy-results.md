# Built-in results that do not fit

## Problem

Only views and arithmetic on files were expressions. On an archive of 2.5 times the capacity, `rolling`, `cumsum`, `ffill`,
`rfft`, `digitize` and `resample` raised `ClusterMemoryError`, although a reduction followed each of them (M5).

Unless stated otherwise, figures here are from a Blosc archive of 1460 x 400 x 400 `float32` (934 MB) on two nodes of 256 MiB
that store 213 MB. "Steps" has one time step per chunk, and "long" has chunks of 365 x 50 x 50. The host had a load of 15 to
100 on 32 cores, so reads of the archive are exact, and seconds are indications.

## One node for kernels

| Option | Why not, or why |
| --- | --- |
| A node type per operation | Each needs its own regions, read grid and encoding |
| Express windows as formulas of shifted views | A window of 31 has 31 operands, and other rounding than the stored kernel |
| **A stage as an expression** (`Blockwise`) | `AxisMap` already describes halos, whole axes and ragged groups. The stored and the lazy path call the same kernel, and `apply_blockwise` defers every safe caller at once |

A result is stored if it takes at most half of the free capacity. With a threshold of all of it, one large result would refuse
the next small one. The free capacity is an underestimate while dead arrays await their release, so for operands that are all
stored the policy asks admission, which waits for that release. Otherwise a loop that fits would drift into expressions.

**Halos.** With one step per chunk, a piece of two steps and a window of five would decode each chunk three times. A task keeps
the overlap for its next piece, and `rolling(time=5).sum().max()` reads the archive 1.0 times. A wrong guess: the reader that
shares chunks between operands still planned with the halo, so `x - x.rolling(time=31, center=True).mean()` read it 31.7 times.
Planning with the regions of a task that continues gives 4.4. It is still slow (22 s), because on such small nodes a piece has
few steps beside its halo of 30, which is copied twice per piece. Long chunks take 1.7 reads for a window of five, since each
task decodes the chunk before its first.

**Bits.** NumPy adds pairwise along the innermost axis in memory and sequentially along the others, so a lane's sum depends on
the shape of the region around it. The lazy reducers copy to one layout with at least two lanes. That makes every evaluation
equal, but not equal to the stored sum, which merges the states of pieces. Using the lazy kernel for stored groups too would
decode every chunk that straddles two groups twice, so the difference in rounding stays, and is documented.

## Scans

| Option | Why not, or why |
| --- | --- |
| Whole lanes, in passes | One read per pass. Used only if a task holds the whole axis of a chunk |
| Totals of segments in parallel, then a prefix sum | Rounds differently from NumPy and from the stored result |
| A carry per piece | With one step per chunk, an eighth of the archive or more |
| **Sparse carries in order, and a memo in the task** | The same bits. A task continues from its last carry, and keeps the carries that it passes on the way to a region |

`cumsum(...).mean()` reads steps 3.0 times on two executors: both decode everything for the carries. With more executors a slab is
buffered instead. `bfill` is consumed backwards, and takes 4.2 reads.

xarray passes the length of the axis as the `limit` of `ffill`, so the first version tracked indices for nothing: 55% of its CPU
time. Without them, and with a fill by arithmetic on the bits, `bfill` went from 17 s to 6 s.

## Long programs

A tree holds a copy of the previous line for each use of it. Nine lines of a three-point stencil were refused, and 2,000 lines
of arithmetic were quadratic. A `Graph` is a flat list of steps, which traversals skip. A nested binding per line was rejected,
because its depth would reach the recursion limit.

- The first version merged a region with its eight predecessors. Periodic boundaries defeated that, and 75 lines did not finish.
  Merging intervals per axis gives disjoint boxes, whose number is polynomial.
- It was still quadratic, because each formula computed the structure key of the whole graph: 1.0, 2.9 and 4.9 CPU-s for
  successive 300 lines of two operations. With the graph's identity as its key, successive 500 lines take 0.38, 0.38 and 0.38.
- `x[i] += 1` stored each patch until the cluster was full, at 331 rows. A view now drops the patches that it does not reach, and
  a patch with few terms is not stored. Successive 300 lines take 0.11, 0.11 and 0.11 CPU-s.

Kernels became steps later: see [shared-subexpressions.md](shared-subexpressions.md).

## Run lengths

xclim's dry spells reverse time, take a cumulative sum, fill it forward, reverse again, and reduce twice. With one step per
chunk they read the archive 14 to 21 times on the small archive, and one year's maximum took 16.6 reads and 60 s on M5's. I had
blamed the repeated reductions. The cause was the direction: the reduction ran forward, so each piece restarted both scans from
their segments, and the memo kept the carries that were least useful for the next piece.

| Change | Gain by itself |
| --- | --- |
| A reduction takes its pieces in the direction of its scans | The maxima of all years take 2.2 reads and 16 s |
| Against that direction, as in `ffill().bfill()`, a task keeps a carry wherever the distance has halved | 6.2 sweeps for 120 pieces, where restarts take about 60 |
| `np.where` in a formula blends bit patterns | 3.9 against 8.5 ns per `float32` on a random mask, page faults included. Equal on a uniform mask |

The direction was first chosen in the task. A buffer replaces a scan there, so the order of a sum depended on the free
capacity. It is now part of the plan.

## Kernels that missed 2x Dask

| Line | Cause | Change |
| --- | --- | --- |
| `digitize` | A binary search mispredicts: 19 ns per element | Up to 32 increasing edges are compared with each element: 1.5 ns for six |
| Cubic `interp` | SciPy's function can fail, so it ran at its line and again for the consumer. 36% was its banded solver | One tridiagonal solve for a strip of series, as a kernel that cannot fail. 65 to 72 s became 25 to 28 s |
| Linear `interpolate_na` | The same two runs, of a Python loop over the series: 39 to 41 s, 2.05x Dask at worst | One kernel that touches only the gaps |

## The order of sums

Values should not depend on the policy. Sums do, in two ways. Measured on 1461 x 180 x 240 `float32`, with four executors:

| Choice | Means that differ | Largest difference |
| --- | --- | --- |
| The operand is stored or lazy (a rolling mean, then its mean over time) | 53% with steps, 64% with long chunks | 19 and 4 units in the last place |
| The result is stored or lazy (5-day means) | 1.6% and 0% | 2 |

The first is the difference between a file and its `persist()`. Both are within 14 units of the exact mean, and NumPy is 136
away. The options, in ns per element of a block in the cache, along its leading and its last axis:

| Option | `float32` | `float64` | Why not |
| --- | --- | --- | --- |
| Today: NumPy's order within a piece | 0.09, 0.33 | 0.34, 0.27 | |
| A wider accumulator | 0.41, 0.51 | 7.4, 4.7 | Differences become rare (0 of 20,000), but not impossible. No vector type is wider than `float64` |
| One binary tree over the global index | 0.43, 0.90 | 0.83, 0.98 | A block that is not aligned has up to 2 log n states, and one state is already 1% of a 30 TB archive |
| Exact bins (pre-rounding) | 2.6, 13 | 15, 15 | Independent of any order, at 30 to 55 times the cost |
| The file's plan for stored operands too | | | A task would fetch its lanes from other nodes, so a stored sum would become a shuffle |

Each makes a program that fits slower, so the difference stays, and is documented. Removing only the second, smaller one would
not let the documents promise more.

## One planner, one elementwise node

Reductions, reductions by labels, contractions and histograms share `partial_results.py`. Groups along one axis keep their own
merge: their states are ragged, with one row per group and block, which a regular tree cannot index. Adapting them would
remove no code either: their merge is one call of the stage that medians of groups need anyway.

`Map` and `Formula` became `Elementwise`. A single function for the running launch keeps its direct call, because the strips
and the condition log of a formula are overhead for a small task.

## Beside Dask (M5)

`large_archive --cores 2 --nodes 2 --layout steps --analysis NAME --systems SYSTEM --rounds 1 --warmups 0`, and `--layout series`.
The Blosc archives in `/dev/shm` have 4.8 GB with one time step per chunk, and 6.1 GB with chunks of one year. Nodes and Dask's
workers have 512 MiB each, and Dask may spill without a limit.
Four such runs shared a quiet AMD EPYC machine of 8 cores, each on its own two, and the systems alternated. Times are median
seconds of three, with `reorder`'s worst and Dask's best in parentheses. "> 90" means that the process was stopped after 90 s,
which includes its start-up, whereas the other times do not.

| Analysis | Steps | Reads | Dask | Years | Reads | Dask |
| --- | --- | --- | --- | --- | --- | --- |
| `rolling` | 8.2 (8.3) | 1.0 | > 90 | 5.8 (6.3) | 1.8 | > 90 |
| `cumsum` | 12.3 (12.5) | 3.0 | 69.2 (64.8) | 4.6 (4.8) | 1.0 | 43.9 (34.8) |
| `ffill` | 14.3 (14.6) | 3.0 | > 90 | 7.3 (7.6) | 1.0 | 60.0 (57.8) |
| `interp-nearest` | 5.4 (5.6) | 1.0 | > 90 | 4.0 (4.7) | 1.0 | 74.7 (72.5) |
| `interp-cubic` | 47.2 (48.8) | 24 | > 130 | 26.6 (27.5) | 2.0 | 108.7 (107.0) |
| `interpolate-na` | 25.9 (27.7) | 12 | > 90, two runs | 12.4 (13.1) | 1.0 | 92.4 (91.4), two runs |
| `rfft` | 28.9 (30.0) | 12 | > 90 | 17.3 (17.3) | 1.0 | 65.7 (53.6) |
| `digitize` | 7.6 (8.0) | 1.0 | 45.6 (44.4) | 7.8 (9.4) | 1.0 | 35.3 (31.9) |
| `five-day-rain` | 22.6 (25.3) | 2.0 | > 90 | 14.4 (18.3) | 2.5 | > 90 |
| `dry-spells` | 77.6 (80.6) | 11 | > 240, two runs | 161 (173) | 3.7 | > 360 |

The code is af6188e, except 9a087e2 for `interpolate-na`, and a742e31 for `interp-cubic` and for `dry-spells` with steps. On
another machine, at the start of this work, `digitize` took 15.6 and 17.5 s, `interp-cubic` 58 and 54 s, `interpolate-na` 39 and
34 s, and `resample` 3.3 and 4.2 s against Dask's more than 120 and 43. Dry spells did not finish.

Dask was not measured with more memory, where it may be much faster.

A first attempt gave Dask's workers the allocator settings of the other benchmarks, which keep freed memory. They then sat at
430 MB of their 512 MiB, so workers with a limit now return it, as they do under a nanny.

Dry spells on chunks of one year have the least certain margin: about 2.1x if Dask had been about to finish. xclim's Numba
function runs at its line and in both reductions. An executor that has imported xclim had 416 MB resident, and about a sixth of
the samples were still in Numba's compiler after the first launch. I suspect that executors are replaced, and did not confirm it.

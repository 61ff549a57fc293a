# Reductions that stream

**Problem.** A task held its whole input, so it covered few tiles and stored one partial state. On a store that declares
30 TB in time steps of 64 MB, `mean("time")` asked for 46 TB of states.

## Options

| Option | Result |
| --- | --- |
| Rechunk to series, then reduce | Stores the archive |
| A deeper tree of merges | The first level alone is larger than the archive |
| One long task per executor, which folds pieces into a running state (chosen) | 2,400 states, whatever the length of the archive |

A long task loses more when its node fails. Where states are cheap (under 1% of the input), the planner therefore uses
up to four tasks per executor.

Planned storage beyond the result, as a share of 30 TB, on 600 nodes of 4 executors with 4 GiB each. All launches of a
call are added up. `tests/integration/test_reduction_plans.py` plans 32 calls without running them.

| Call | Chunks 1 x 4000 x 4000 | Chunks 100 x 400 x 400 |
| --- | --- | --- |
| `mean`, also masked | 1.04% | 0.05% |
| `std` | 3.64% | 0.16% |
| `idxmax` | 1.82% | 0.08% |
| Weighted `std` | 4.17% | 0.18% |
| `corr` | 4.17% | 0.18% |
| `polyfit`, degree 1 | 3.13% | 0.14% |
| Monthly climatology, and its `std` | 1.03%, 3.59% | 0.09%, 0.30% |
| Climatology by day of year | 1.17% | 0.36% |
| Daily `max`, `groupby_bins`, histograms, spatial means | 0.00% | 0.00% |

## One pass instead of several

xarray composes some statistics from several reductions, each of which reads the archive again.

| Call | Before | Now |
| --- | --- | --- |
| Weighted mean | 2 passes | 1 |
| `corr` | 5 passes and 10.4% in states | 1 pass and 4.2% |
| `polyfit` | A pass that looks for NaN, then a shuffle of the whole input | 1 pass: the pseudoinverse times each piece, and a count of NaN |

A series with gaps needs its own design matrix, so `polyfit` falls back to the shuffle if the count finds one. Residuals
could come from the same pass as `sum(y**2) - sum(z**2)`, but that cancels for a good fit. They are needed only with
`full=` or `cov=`, which keep the shuffle.

## Plans were not enough

The plans passed while real runs were over `memory_limit` and slow. These are 2 GB in 32 time steps of 64 MB, on 2 nodes
of 2 executors and 1 GiB, with the peak of the largest node. Times are single runs at a load average of 40 to 50.

| Call | Before | Cause and change | After |
| --- | --- | --- | --- |
| Monthly `std` | 134%, 37.5 s | Two groups of 448 MB in private memory. A task's states now take at most an eighth of its executor's memory | 88%, 7.7 s |
| Annual `std` | 108%, 48.7 s | Each time step became a state of 28 bytes per cell, and was concatenated and merged. Short chunks are now added in place | 29%, 3.9 s |
| `histogram2d` | 148%, 11.4 s | `np.histogramdd` on whole chunks. It now gets strips | 53%, 12.0 s |
| `groupby_bins` by values | 51%, 45.5 s | `pd.cut`, and a second pass to find empty groups. It now compares with the edges, once | 48%, 3.9 s |
| `std` per cell and bin | 91%, 46.2 s | A merge of every group's state for each time step. Now only the element's own group | 84%, 16.6 s |

The first two rows include both changes. Of 18 such calls, the highest peak is now 89%. With chunks of 10 x 360 x 720 on
nodes of 384 MiB it is 94%.

Mistakes:
- The limit on states was first applied after the planner had chosen between partial states and repeated reads. A daily
  climatology then decoded its file 45 times, in 24 s. With the limit as the planner's input it takes 4 s.
- With both nodes on one host label, a node's proportional set size includes blocks that it maps from the other, which
  looked like 107% for `first`. With two labels it is 83%.
- Streaming was applied to every contraction of a file. A matrix product's loop has axes that an operand does not span, so
  hundreds of pieces decoded the same chunks, and a product of 379 MB did not finish in two minutes.

# xarray analyses beside Dask

**Goal.** Each analysis at least twice as fast as Dask with flox, or a roofline that explains why not.

`python -m benchmarks.xarray_analyses --cores 16`: Dask 2027.1 with 16 single-threaded workers and flox 0.11.2, against 4
nodes that commit two copies. Milliseconds, median and range of three alternating runs, all verified. Other work kept
the 32-core host at a load average of up to 60, so the figures are provisional. Small is 3 MB and large is 379 MB.

| Analysis | Small, reorder | Small, Dask | Ratio | Large, reorder | Large, Dask | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `open_and_select` | 51 (47 to 51) | 88 (65 to 91) | 1.7 | 107 (72 to 110) | 116 (113 to 116) | 1.1 |
| `time_mean` | 14 (13 to 16) | 74 (64 to 98) | 5.1 | 49 (45 to 69) | 154 (139 to 172) | 3.1 |
| `zonal_std` | 12 (12 to 13) | 82 (59 to 107) | 6.9 | 59 (53 to 81) | 338 (328 to 404) | 5.7 |
| `monthly_climatology` | 31 (24 to 36) | 343 (176 to 399) | 11.2 | 80 (80 to 81) | 743 (475 to 867) | 9.3 |
| `daily_climatology` | 24 (21 to 29) | 258 (256 to 359) | 10.7 | 115 (88 to 120) | 1,303 (1,165 to 1,762) | 11.3 |
| `anomaly` | 34 (33 to 40) | 3,407 (3,158 to 5,103) | 101.5 | 123 (112 to 153) | 3,569 (3,163 to 6,876) | 29.0 |
| `daily_resample` | 21 (21 to 23) | 124 (86 to 134) | 5.8 | 47 (43 to 53) | 199 (139 to 260) | 4.3 |
| `rolling_mean` | 23 (20 to 29) | 8,206 (6,677 to 8,696) | 352.3 | 122 (117 to 138) | 11,171 (7,483 to 12,191) | 91.7 |
| `weighted_mean` | 25 (22 to 76) | 217 (204 to 259) | 8.8 | 89 (80 to 90) | 365 (192 to 448) | 4.1 |
| `threshold_count` | 22 (18 to 31) | 206 (190 to 276) | 9.4 | 49 (41 to 56) | 457 (210 to 493) | 9.4 |
| `percentile` | 16 (15 to 17) | 130 (121 to 142) | 8.3 | 147 (82 to 180) | 2,958 (2,335 to 3,066) | 20.2 |
| `trend` | 43 (38 to 43) | 170 (152 to 209) | 4.0 | 136 (134 to 140) | 7,867 (6,903 to 8,452) | 57.7 |
| `correlation` | 48 (46 to 50) | 575 (546 to 692) | 12.0 | 305 (304 to 389) | 1,141 (994 to 1,276) | 3.7 |
| `interpolate` | 19 (18 to 31) | 274 (241 to 378) | 14.2 | 77 (64 to 84) | 382 (325 to 410) | 4.9 |
| `coarsen` | 15 (13 to 19) | 71 (58 to 85) | 4.7 | 93 (89 to 99) | 298 (257 to 440) | 3.2 |
| `derived_field` | 17 (17 to 18) | 670 (653 to 706) | 39.9 | 377 (172 to 426) | 911 (858 to 1,114) | 2.4 |
| `user_function` | 18 (17 to 24) | 134 (105 to 140) | 7.3 | 140 (137 to 151) | 817 (759 to 997) | 5.9 |
| `rechunk_and_write` | 112 (74 to 133) | 269 (187 to 285) | 2.4 | 393 (387 to 574) | 1,383 (938 to 1,831) | 3.5 |
| `inspect` | 12 (9 to 14) | 31 (26 to 33) | 2.6 | 13 (11 to 31) | 31 (29 to 34) | 2.4 |

## The miss: opening and selecting

Fastest of 12 runs of each part, on the large input: xarray's own `open_zarr` 17 ms (19 to 25 ms without any chunk
manager), the read 22 ms, and the commit 7 ms. The selection touches 9 Zstandard chunks of 12 MB, each of which takes 7 to
11 ms to decode and cannot be split. Both systems pay the open and the decode, about 25 ms of our 47, and we also make a
second copy. The rest of the read and the commit are the only headroom.

## What was fixed, worst ratio first

| Analysis | First ratio (large, 8 cores) | Cause | Change |
| --- | --- | --- | --- |
| Interpolation | 0.5 | xarray transposes each tile and calls SciPy, once per dimension | Gather the two neighbors along the axis, in strips |
| Coarsening | 1.7 | NumPy's reduction over a last axis of length 2 | Add slices |

## Mistakes in the comparison

- With numbagg installed, Dask's small monthly climatology took 0.9 to 4.4 s, and without it 0.2 to 0.4 s. The likely
  cause is flox compiling kernels in each worker during the timed runs. The table is without numbagg.
- The user function was pickled by reference, so executors imported the benchmark during timed runs (126 ms, now 18 ms).
- Dask's rolling mean is a graph of 19,000 to 26,000 tasks, with or without `use_bottleneck`. That ratio measures this
  graph, and not Dask's ability to compute a moving mean.

# Untuned analyses from compressed files (B1)

**Goal.** A geometric mean of 3x the faster of Dask and frisky on 23 analyses, and none below 1.2x. **Both are missed.** The last section has the figures of release 0.3.

`python -m benchmarks.xarray_analyses`: 3 nodes of 2 executors with separate host labels, against 6 single-threaded workers
of Dask 2027.1 with flox 0.11.2, and of frisky 0.7.2, on the same 6 cores. The systems alternate: one first run, then three
timed ones, in milliseconds. The ratio is to the fastest peer. The series was divided among five processes that ran at
once on disjoint cores of an otherwise idle 32-core AMD EPYC virtual machine, so they shared memory bandwidth. A first run
includes the executors' imports for the analyses that came first in a process. A variable is 12 MB small and 379 MB large.

## Large

| Analysis | Median | First | Worst | Dask | frisky | frisky, dask-array | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `compute_regional_means` | 431 | 439 | 445 | 585 | 455 | fails | 1.06 |
| `compute_quadratic_mean` | 674 | 1,324 | 717 | 1,100 | 762 | 738 | 1.09 |
| `compute_eulerian_mean` | 862 | 1,010 | 875 | 1,147 | 947 | fails | 1.10 |
| `run_small_queries` (1 timed) | 439 | 592 | 439 | 758 | 500 | 729 | 1.14 |
| `select_derived` | 94 | 1,077 | 117 | 167 | 132 | 109 | 1.16 |
| `write_rechunked` | 1,177 | 2,450 | 1,248 | 1,587 | 1,466 | 2,360 | 1.25 |
| `average_variables` (1 timed) | 762 | 1,430 | 762 | 1,336 | 1,014 | 1,060 | 1.33 |
| `average_files` (1 timed) | 1,366 | 2,214 | 1,366 | 4,002 | 1,861 | fails | 1.36 |
| `select_stations` | 202 | 339 | 234 | 336 | 323 | 312 | 1.54 |
| `apply_stencil_with_slow_node` | 1,058 | 2,612 | 1,072 | 1,882 | 1,647 | 1,904 | 1.56 |
| `reduce_derived` | 536 | 2,604 | 668 | 928 | 852 | 1,075 | 1.59 |
| `reduce_beyond_memory` (1 timed) | 1,449 | 3,059 | 1,449 | 2,402 | 2,543 | 3,055 | 1.66 |
| `apply_stencil` (1 timed) | 472 | 888 | 472 | 1,640 | 825 | 1,172 | 1.75 |
| `regrid_field` | 306 | 358 | 328 | 676 | 557 | 689 | 1.82 |
| `compute_vorticity` | 589 | 1,005 | 605 | 1,145 | 1,122 | 1,094 | 1.86 |
| `write_netcdf` | 352 | 2,618 | 473 | 681 | fails | fails | 1.93 |
| `compute_eofs` | 1,557 | 1,853 | 1,671 | 10,921 | 7,912 | 3,909 | 2.51 |
| `compute_hourly_climatology` (1 timed) | 271 | 378 | 271 | 709 | 714 | fails | 2.62 |
| `detrend_series` (1 timed) | 564 | 991 | 564 | 3,210 | 2,104 | 2,633 | 3.73 |
| `compute_quantiles` | 423 | 530 | 442 | 1,947 | 2,838 | 4,765 | 4.60 |
| `multiply_matrices` | 651 | 1,746 | 878 | 9,384 | 9,396 | 3,404 | 5.23 |
| `compute_rolling_percentile` | 428 | 601 | 463 | 3,132 | 5,179 | fails | 7.32 |
| `compute_anomaly_mean` | 423 | 424 | 467 | 8,487 | 4,743 | fails | 11.21 |

Geometric mean of 23: **2.04x**. Worst: 1.06x. Below 1.2x: 5.

## Small

| Analysis | Median | First | Worst | Dask | frisky | frisky, dask-array | Ratio | 7cd7d75 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `write_rechunked` | 146 | 187 | 156 | 306 | 200 | 199 | 1.36 | 178 |
| `average_variables` | 321 | 286 | 332 | 925 | 439 | 528 | 1.37 | 682 |
| `average_files` | 2,125 | 2,428 | 2,195 | 7,751 | 3,476 | fails | 1.64 | 2,765 |
| `select_derived` | 42 | 490 | 48 | 97 | 71 | 79 | 1.69 | 96 |
| `compute_quadratic_mean` | 93 | 88 | 99 | 388 | 195 | 162 | 1.74 | 124 |
| `run_small_queries` | 298 | 342 | 340 | 1,095 | 580 | 797 | 1.95 | 268 |
| `regrid_field` | 145 | 152 | 161 | 633 | 283 | 283 | 1.95 | 86 |
| `compute_regional_means` | 97 | 110 | 113 | 295 | 191 | fails | 1.97 | 80 |
| `reduce_derived` | 106 | 906 | 110 | 373 | 278 | 224 | 2.11 | 98 |
| `compute_quantiles` | 102 | 97 | 118 | 624 | 243 | 216 | 2.12 | 81 |
| `compute_eulerian_mean` | 120 | 103 | 133 | 580 | 256 | fails | 2.13 | 136 |
| `select_stations` | 44 | 51 | 47 | 176 | 106 | 95 | 2.16 | 77 |
| `compute_vorticity` | 112 | 108 | 114 | 727 | 250 | 275 | 2.23 | 98 |
| `apply_stencil` | 88 | 83 | 89 | 610 | 290 | 205 | 2.33 | 117 |
| `apply_stencil_with_slow_node` | 217 | 155 | 257 | 1,614 | 554 | 509 | 2.35 | 253 |
| `compute_eofs` | 382 | 447 | 413 | 2,723 | 1,516 | 950 | 2.49 | 290 |
| `compute_hourly_climatology` | 46 | 47 | 51 | 217 | 128 | fails | 2.78 | 57 |
| `detrend_series` | 199 | 223 | 237 | 1,057 | 633 | 567 | 2.85 | 114 |
| `reduce_beyond_memory` | 1,090 | 1,177 | 1,119 | 5,497 | 3,457 | 3,310 | 3.04 | 3,833 |
| `compute_rolling_percentile` | 110 | 112 | 150 | 607 | 409 | fails | 3.72 | 986 |
| `multiply_matrices` | 92 | 108 | 98 | 1,307 | 786 | 407 | 4.42 | 119 |
| `write_netcdf` | 110 | 472 | 147 | 619 | fails | fails | 5.63 | 102 |
| `compute_anomaly_mean` | 158 | 121 | 165 | 5,113 | 2,412 | fails | 15.27 | 103 |

Geometric mean of 23: **2.50x**. Worst: 1.36x. Below 1.2x: 0.

## Held out, large

| Analysis | Median | First | Worst | Dask | frisky | frisky, dask-array | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `accumulate_degree_days` | 1,141 | 2,010 | 1,146 | 998 | 508 | 529 | 0.45 |
| `coarsen_to_store` | 546 | 667 | 679 | 831 | 759 | 664 | 1.22 |
| `compute_error` | 580 | 825 | 611 | 842 | 912 | 720 | 1.24 |
| `find_warmest_day` | 302 | 446 | 465 | 679 | 538 | 536 | 1.77 |
| `count_hot_days` | 274 | 1,584 | 280 | 518 | 583 | fails | 1.89 |
| `compute_daily_changes` | 499 | 810 | 500 | 1,320 | 1,075 | fails | 2.15 |
| `find_spells` | 550 | 1,727 | 668 | 1,674 | 1,457 | 2,297 | 2.65 |
| `compute_composite` | 602 | 794 | 803 | 1,690 | 1,598 | fails | 2.65 |
| `compute_daily_range` | 263 | 621 | 284 | 828 | 819 | fails | 3.11 |
| `find_smoothed_maximum` | 392 | 1,078 | 510 | 13,802 | 9,361 | 1,574 | 4.02 |

Geometric mean of 10: **1.83x**. Worst: 0.45x. Below 1.2x: 1.

## Held out, small

| Analysis | Median | First | Worst | Dask | frisky | frisky, dask-array | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `coarsen_to_store` | 215 | 316 | 236 | 361 | 360 | 333 | 1.55 |
| `find_spells` | 116 | 208 | 139 | 370 | 242 | 210 | 1.81 |
| `count_hot_days` | 88 | 938 | 94 | 368 | 182 | fails | 2.07 |
| `find_warmest_day` | 72 | 98 | 81 | 295 | 235 | 150 | 2.08 |
| `accumulate_degree_days` | 96 | 133 | 108 | 482 | 230 | 216 | 2.25 |
| `compute_error` | 110 | 107 | 115 | 673 | 282 | 249 | 2.26 |
| `compute_daily_range` | 106 | 151 | 146 | 390 | 303 | fails | 2.86 |
| `compute_composite` | 131 | 156 | 134 | 481 | 394 | fails | 3.01 |
| `compute_daily_changes` | 92 | 118 | 99 | 993 | 344 | fails | 3.74 |
| `find_smoothed_maximum` | 65 | 122 | 96 | 8,944 | 4,759 | 319 | 4.91 |

Geometric mean of 10: **2.50x**. Worst: 1.55x. Below 1.2x: 0.

Not every row is from the idle machine. The held-out analyses, 11 of the small ones (`reduce_derived` and every second one
after it in the list of the benchmark) ran on a shared machine at a load average of 14 to 36. Rows
with fewer than three timed runs are from series that hit a time limit before the final check of their results.

Commit 7cd7d75 ran by itself on the shared machine, at the small size only. Over 23 analyses it took 1.23x as long as
now, which is 2.03x the best peer. It did not alternate with the other systems, so these two figures are rough.

## Distance to the roofline

Decoding dominates, and every system pays it. A Zstandard chunk of 7.8 MB takes 19 ms at best, so one variable (49 chunks)
takes 155 ms on 6 cores, and opening takes about 25 ms. For a plain reduction the best peer is within 2x of that bound,
so 3x is out of reach there. These are the large analyses that came near or under 1.2x:

| Analysis | Roofline | Where the rest goes |
| --- | --- | --- |
| `run_small_queries` | 405 ms: 20 dependent decodes | Within 10%. Only a decoder that stops early could gain |
| `select_derived` | 45 ms: 6 chunks on 6 cores | Two tasks each decode three variables in turn |
| `compute_quadratic_mean` | 335 ms | Three launches with a merge each, and cache misses when they overlap |
| `compute_eulerian_mean` | 335 ms | `ds.mean("lon")` runs at its line, and so decodes a third variable that Dask's graph drops |
| `compute_regional_means` | 180 ms | A masked copy and two `bincount` calls per strip |

The worst held-out analysis, `accumulate_degree_days`, selects four steps of a cumulative sum. A scan runs at its line and
stores its whole result, where the peers drop what is not selected. A lazy scan over a file would be the next step.
[Lazy scans](../decisions/lazy-results.md) now exist, but only for results that do not fit.

With a slow node, a streaming task cannot move: stealing applies only to user functions.

## What each change gained

Large size, on a shared machine at a load average of 40 to 100, so bytes are more reliable than times.

| Change | Analysis | Before | After |
| --- | --- | --- | --- |
| [Cache of decoded chunks](../decisions/decoded-cache.md) | Quadratic mean | 637 MB read | 318 to 436 MB |
| A pad, roll or gradient no longer cuts the chunk at its edge | Vorticity; stencil | 951 MB; 295 MB read | 318 MB; 147 MB |
| A matrix product buffers its file once, and calls `syrk` for `x @ x.T` | Matrix product | Over 120 s | 2.2 s |
| A streaming `polyfit`, with a lazy `polyval` | Detrending | 727 MB sent | 18 MB |
| The variables of a dataset reduce concurrently | 40 variables, without runahead | 2.5 s | 1.3 s |
| Coordinates are read directly | `open_zarr` | 58 ms | 36 ms |
| A mean under a fixed mask builds no mask | One chunk | 1.7 ms | 0.75 ms, and 0.2 ms more under a changing mask |
| Tasks write NetCDF-4 (quiet cores) | `to_netcdf` | 3.2 s | 0.35 s |

## Other chunks and other styles

The benchmark's archive is chunked by time only, so no stencil crosses a chunk. Twenty-five further analyses, written without
regard to the implementation, ran on it and on a copy in chunks of 200 x 60 x 90 (145 MB on disk), with 2 hosts of 2 executors.
The host had a load average of 35 to 50, and each figure is from one or two runs, so bytes are more reliable than CPU seconds.
Every result in the table equals NumPy's. A plain mean takes 1.2 to 2.3 CPU-s there, of which two thirds are Zstandard.

| Change | Analysis | Before | After | Dask |
| --- | --- | --- | --- | --- |
| A sparse reshape breaks ties by what an axis can reach | Percentile by day of year through `unstack`, as xclim does it | Still planning after 400 s: 3,840 pieces per tile | 4.7 CPU-s, 4 pieces | 64 CPU-s |
| A stencil buffers a source that it would decode over 3 times | Five points by `shift`, then a mean over time | 599 MB read, 4.8 CPU-s | 145 MB, 3.2 CPU-s, but 182 MB sent | |
| The same | Five points by slices, then a spatial mean | 593 MB read, 3.4 to 4.1 CPU-s | 145 MB, 2.0 CPU-s | |
| The same, in a stage that stores its result | Four iterations by `roll` | 7,193 MB read, 73 to 89 CPU-s | 1,525 MB, 48 CPU-s | |
| A stored array plus a large file expression is stored | The same | 1,525 MB read, 48 CPU-s | 1,090 MB, 27 CPU-s | |
| The same | The same, chunked by time | 886 MB read, 38 CPU-s | 443 MB, 17 CPU-s | |
| A balanced product streams at any intensity | Regridding by two matrices | 252 MB sent, 3.0 to 3.8 CPU-s | Nothing sent, 3.7 CPU-s | 3.4 to 3.9 CPU-s |
| `np.take` keeps C order | `interp` to a finer grid | 3.1 to 3.5 CPU-s | 2.6 CPU-s | 4.7 CPU-s |

What did not work, or was left:

- Buffering each inner stencil of an iteration would do the least work. But a slice is pushed through a formula to its source,
  so the inner stencil is no shared node, and the second iteration still evaluates it five times. Storing an array when
  it is first shifted needs a hook that xarray's `roll` and `shift`, which slice and join, do not offer.
- `map_overlap` with a periodic boundary reads 3.5 times the file on a grid of 3 x 4 chunks, and a 3 x 3 rolling mean 2.3 times.
- The `zstandard` package decodes a chunk in 9.7 and 23.3 ms, against 10.7 and 24.5 ms in numcodecs (medians of 40, two
  variables), and encodes no faster. That does not pay for a dependency. A first sample of nine had suggested 24%.
- A rechunk to a store (7 to 9 CPU-s, Dask 9.5 to 13) spends half of its samples in the encoder. It also copies its 361 MB
  to the backups, because a store is published only after the program has committed.
- Regional means, a stencil within chunks and `interp` to a coarser grid take no more CPU than the plain mean, within the noise.

## Mistakes in the comparison

- `xr.dot` does not call BLAS in Dask unless opt_einsum is installed or `optimize=True` is passed. The matrix product
  looked 14x faster than the best peer, and is 5x.
- frisky was first run without dask-array, which is the best peer on about a third of the analyses.
- Dask's workers can crash or hang in `open_mfdataset(parallel=True)`, and later runs then have fewer workers. Dask now
  opens serially, and the benchmark discards a peer's runs once a worker has died. frisky with dask-array hung there and
  skips that analysis.
- The variables of a store are listed in varying order, so 40 correct results failed the check in every system.
- Two held-out analyses, a correlation and a binning, were replaced before their first run, because the work on memory
  had by then changed those operations.

## Release 0.3: following the profile

In the executors, Zstandard was 39 to 88% of the samples in 17 of the 20 analyses that were profiled. The changes below address what
was left, worst ratio first. Times are medians on a separate machine (6 of 8 cores, three alternating clusters, a speed that varied by
about 20%). The [cache's misses](../decisions/decoded-cache.md#misses-that-remained) have their own table.

| Change | Analysis | Before, ms | After, ms |
| --- | --- | --- | --- |
| A selection decodes a Zstandard chunk up to its last element | Small queries | 338 to 567 | 291 to 363 |
| | One chunk, step 1, 11 and 21 of 30 | 13.8 | 0.4, 4.7 and 10.3 |
| Each variable of a narrow selection is decoded by its own task | Derived selection | 103 to 117 | 73 to 81 |
| Coordinates are read in the calling thread | `open_zarr`, loaded host | 40 | 28 |
| Labels that all time steps share are sorted, and each group goes to the reducer | Regional means | 400 to 432 | 319 to 334 |
| A variance under a constant mask builds no mask | One chunk | 4.0 | 2.8 |
| | Stencil | 417 to 471 | 364 to 420 |
| Gradients and interpolation take strided operands | Vorticity; regridding | 582 to 701; 320 to 405 | 627 to 730; 299 to 405: within the noise |
| A dataset's variables are gathered together | 40 variables: the gather, loaded host | 85 | 18 |

The rows of whole analyses include the faster opening.

What did not work, or was rejected:

- No decoder is faster. Per chunk of two variables: numcodecs 14.6 and 17.9 ms, `zstandard` into a buffer 15.6 and 16.5, the system's
  library 17.0 and 17.7. The prefix therefore uses numcodecs, with a frame header of its own, and adds no dependency.
- The first prefix had no content size, which numcodecs decodes 1.6 times as slowly: 11.2 ms for 80% of a chunk that took 9.0 whole.
  It now declares the size when the blocks are full. For split blocks, the count that is sure to suffice was most of the frame, so it is
  estimated and checked.
- One task per variable would save the 62 MB of states and about a sixth of the CPU time of the 40 variables. The last bits of
  `ds.mean().t` would then depend on how many other variables the dataset has. Not built.
- Reducing a dataset's variables only when they are used would drop a third of the Eulerian mean, and move its errors to another line.
- A streaming task can leave a slow node only if some are waiting. Four blocks per executor would store 43 MB of states for the stencil
  instead of 11, on every run, to gain on a slow node alone. Not built.
- Full collections of the client's heap take 145 ms of `open_mfdataset`. Pausing the collector would only postpone one.

### Result

`xarray_analyses --size large`, at b2fb8bb: 3 hosts of 2 executors with TLS, against Dask 2027.1 with flox, frisky 0.7.2, and frisky with
dask-array, on the same 6 cores. The systems alternate for one first run and three timed ones, and every result is verified. Five groups of
analyses ran side by side on a separate 32-core machine, so they shared its caches and memory bandwidth. Times are milliseconds for a variable of
379 MB, and the ratio is to the fastest peer. A peer that raises is left out, which may raise a ratio. dask-array skips `open_mfdataset`, where it can hang.

| Analysis | Median | First | Worst | Dask | frisky | frisky, dask-array | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `reduce_derived` | 847 | 618 | 912 | 1,368 | 1,224 | 926 | 1.09 |
| `write_rechunked` | 1,628 | 2,084 | 1,753 | 1,939 | 1,841 | 2,636 | 1.13 |
| `average_variables` | 1,038 | 917 | 1,047 | 1,515 | 1,254 | 1,178 | 1.13 |
| `average_files` | 1,957 | 1,722 | 2,102 | 5,051 | 2,271 | skipped | 1.16 |
| `apply_stencil_with_slow_node` | 1,620 | 1,436 | 1,680 | 2,309 | 1,977 | 1,939 | 1.197 |
| `compute_quadratic_mean` | 833 | 866 | 839 | 1,512 | 1,065 | 1,030 | 1.24 |
| `compute_eulerian_mean` | 912 | 1,753 | 942 | 1,712 | 1,158 | fails | 1.27 |
| `select_stations` | 260 | 298 | 446 | 416 | 335 | 335 | 1.29 |
| `select_derived` | 98 | 123 | 98 | 225 | 135 | 154 | 1.38 |
| `reduce_beyond_memory` | 1,932 | 2,212 | 2,454 | 3,090 | 3,253 | 2,734 | 1.42 |
| `compute_vorticity` | 806 | 968 | 820 | 1,494 | 1,937 | 1,368 | 1.70 |
| `write_netcdf` | 434 | 1,554 | 482 | 755 | fails | fails | 1.74 |
| `compute_regional_means` | 363 | 372 | 430 | 661 | 807 | fails | 1.82 |
| `run_small_queries` | 350 | 307 | 364 | 1,080 | 730 | 659 | 1.88 |
| `apply_stencil` | 501 | 480 | 551 | 1,448 | 1,055 | 1,097 | 2.11 |
| `regrid_field` | 386 | 393 | 573 | 925 | 906 | 889 | 2.30 |
| `compute_hourly_climatology` | 295 | 594 | 360 | 1,007 | 750 | fails | 2.54 |
| `compute_eofs` | 1,788 | 4,321 | 2,400 | 14,269 | 11,050 | 5,132 | 2.87 |
| `detrend_series` | 669 | 796 | 826 | 3,542 | 2,235 | 2,496 | 3.34 |
| `multiply_matrices` | 973 | 1,628 | 1,281 | 11,323 | 9,236 | 4,130 | 4.24 |
| `compute_quantiles` | 549 | 1,206 | 604 | 2,488 | 2,860 | 4,036 | 4.53 |
| `compute_rolling_percentile` | 513 | 1,930 | 806 | 3,638 | 4,602 | fails | 7.09 |
| `compute_anomaly_mean` | 496 | 1,804 | 518 | 12,825 | 6,536 | fails | 13.18 |

Geometric mean of the 23 known analyses: **2.06x**, and 2.88x Dask alone. Worst: 1.09x. Below 1.2x: 5.

| Analysis | Median | First | Worst | Dask | frisky | frisky, dask-array | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `accumulate_degree_days` | 886 | 1,350 | 890 | 956 | 579 | 521 | 0.59 |
| `find_spells` | 827 | 1,031 | 1,119 | 1,127 | 992 | 1,278 | 1.199 |
| `coarsen_to_store` | 594 | 685 | 807 | 908 | 813 | 726 | 1.22 |
| `find_warmest_day` | 486 | 344 | 547 | 801 | 619 | 610 | 1.26 |
| `compute_error` | 552 | 594 | 608 | 1,082 | 815 | 702 | 1.27 |
| `count_hot_days` | 325 | 426 | 349 | 682 | 507 | fails | 1.56 |
| `compute_daily_changes` | 519 | 739 | 588 | 1,376 | 893 | fails | 1.72 |
| `compute_daily_range` | 434 | 430 | 450 | 1,184 | 914 | fails | 2.11 |
| `compute_composite` | 578 | 611 | 655 | 1,586 | 1,382 | fails | 2.39 |
| `find_smoothed_maximum` | 525 | 2,248 | 1,161 | 15,464 | 10,048 | 1,657 | 3.16 |

Geometric mean of the 10 held-out analyses: **1.50x**, and 2.48x Dask alone. Worst: 0.59x. Below 1.2x: 2.

The 19 analyses that were also measured before these changes went from 1.8x to 1.92x, in two series that were not alternated. The held-out ones
had 1.83x in 0.2, without TLS and on a loaded machine. Whether that difference is real was not measured.

### Roofline

Sampled on a spare core during that series: a chunk of the three variables decodes in 17.2, 20.3 and 19.4 ms, and encodes in 92 ms. xarray opens the
store in 18 ms. The bound is that opening, plus the codec's time divided by 6 cores.

| Analysis | Bound, ms | Measured | A third of the best peer | The rest |
| --- | --- | --- | --- | --- |
| `reduce_derived` | 483 | 847 | 309 | Decoding is 83% of the executors' samples, and slower beside 29 busy cores than on the spare one: alone it takes 561 to 652 ms |
| `write_rechunked` | 910 | 1,628 | 614 | 631 MB through TLS, of which 379 MB are the second copy of the rechunked array |
| `average_variables` | 477 | 1,038 | 393 | Opening 40 variables takes 100 ms, and their 160 states travel between hosts |
| `compute_eulerian_mean` | 483 | 912 | 386 | The peers decode two variables, not three |
| `select_stations` | 158 | 260 | 112 | |
| `reduce_beyond_memory` | 1,330 | 1,932 | 911 | |

For these six, 3x is below the bound. **None of the five analyses under 1.2x is shown to be within 15% of its roofline.** `average_files` spends 0.8 s
in the client, in xarray's code per file and in our fingerprints, while the executors are idle. The slow node keeps its blocks.

## Release 0.5

The method is that of the last section; `docs/reference/performance.md` has the tables. **The targets of 3x and 2x, and of none below 1x, are
missed:** 1.93x on the 23 (worst: `write_rechunked`, 0.89x) and 1.60x on the ten (worst: `accumulate_degree_days`, 0.99x). The group of seven with
`write_rechunked` hit a time limit, so its rows are single timed runs, whose results were verified in a separate run. In the next, incomplete round that
analysis took 1.36 s against Dask's 1.37. The series did not alternate with release 0.3, so its difference from 2.06x is not established.

The worst analyses were profiled on 3 loaded cores, with 3 hosts of one executor. Three of the ten held-out analyses guided a fix, and no longer count as untuned.

| Change | Analysis | Before | After |
| --- | --- | --- | --- |
| A read counts the bounding box of its regions in each block, which is what travels, and so compacts a sparse selection on the nodes | Four steps of whole series | 284 MB, 0.18 s | 1 MB, 0.015 s |
| | `accumulate_degree_days` | 536 MB sent | 253 MB |
| A mean compares all elements only of the series that end as they begin. In rounded data nearly every strip has one, and the whole strip was compared by NumPy's slow loop over short axes | `coarsen_to_store` | 4.9 to 5.2 CPU-s | 2.3 to 2.5 |
| `argmax` along an outer axis takes the maximum of ranks, without a transposition | `find_warmest_day` | 1.9 to 2.0 CPU-s | 1.5 |
| A formula blends the signs of NaN only if they differ | `apply_stencil` | 2.9 to 3.0 CPU-s | 2.5 to 2.6 |

The CPU times also include other changes of the same days to built-in kernels, and are two runs each.

**What stands in the way** is the codec, as the share of the nodes' samples: decoding is 82% to 92% in `select_stations`, 74% in `count_hot_days`, and 64% in
`reduce_derived`, `average_variables` and `compute_error`. Encoding and decoding are 68% of `write_rechunked`, which also sends 634 MB. Of those, 379 MB are the second
copy of a variable that the program still holds. `compute_eulerian_mean` decodes four variables' worth where the peers decode two.

# Figures of earlier releases

These sections were in the reference until release 0.5, and were not measured again. They are figures of release 0.3 unless marked, from
an otherwise idle machine of 32 EPYC cores unless marked *loaded*. Commands follow `python -m benchmarks.`.
[targets-of-release-0.5.md](targets-of-release-0.5.md) has the later figures, and [targets-0.3.md](targets-0.3.md) the single runs of 0.3.

## Release 0.5 at bf7591fc

`two_hosts --cores 32`: 4 GB in 128 tiles, on two hosts of 16 cores. Five clusters on two machines ran three jobs each. Compressed output did not make Dask faster.

| | Later jobs | First jobs |
| --- | --- | --- |
| Arrays | 4.47 (4.01 to 5.09) | 4.59 to 8.34 |
| xarray | 4.40 (3.79 to 4.98) | 4.40 to 6.20 |
| Pipelined Dask, `--dask p2p`, two clusters | 4.85 (4.74 to 5.00) | 5.90 and 6.53 |
| Pipelined Dask, `--dask tasks`, three clusters | 5.30 (5.00 to 5.91) | 6.25 to 9.85 |
| `roofline`: the necessary work, without a runtime | 2.53 (2.52 to 2.54) | |

`beyond_memory --rounds 1 --warmups 0`, without scratch:

| Memory | Cores | Arrays | I/O | xarray | I/O | Pipelined Dask |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 8 | 16.1 (16.0 to 21.4) | 1.0 | 15.5 (13.8 to 19.8) | 0.9 | 13.5 (12.7 to 17.8) with `p2p`, which exceeded its spill limit twice in another series |
| 3 | 8 | 16.6 (15.7 to 20.8) | 1.1 | 15.8 (15.2 to 18.8) | 1.0 | Exceeded its spill limit in six runs of another series |

## Release 0.4

Releases 0.3 and 0.4 ran alternately, three times each. Times are the median in seconds, with the worst in parentheses. In the
first four rows, each of the three is itself a median of three rounds.

| Work and command | 0.3 | 0.4 | Ratio |
| --- | --- | --- | --- |
| Main job, 1 GB in 2,392 tiles: `main_job T1` | 1.30 (1.31) | 1.84 (1.87) | 1.42 |
| The same in 32 tiles: `main_job T2` | 1.26 (1.29) | 1.73 (1.89) | 1.37 |
| 20 steps of a stateless function on 4,096 tiles: `task_throughput` | 0.078 (0.079) | 0.079 (0.089) | 1.01 |
| The same, deferred | 0.065 (0.066) | 0.059 (0.074) | 0.91 |
| 400 short launches, blocking: `precision_cost --nodes 6 --workload short --repeats 1` | 1.28 (1.47) | 1.47 (1.66) | 1.15 |
| The same with runahead | 0.53 (0.59) | 0.77 (0.85) | 1.46 |
| The same, deferred | 0.29 (0.36) | 0.59 (0.62) | 2.00 |
| 40 launches that sleep 4 ms, deferred: `--workload lognormal` | 0.89 (0.89) | 0.92 (0.92) | 1.03 |
| `to_zarr`: `file_features --size large --rounds 1` | 0.29 (0.33) | 0.28 (0.30) | 0.98 |
| An append | 0.31 (0.34) | 0.33 (0.33) | 1.06 |
| `to_netcdf` | 0.14 (0.16) | 0.13 (0.13) | 0.94 |
| Reading many NetCDF files | 0.46 (0.52) | 0.55 (0.57) | 1.21 |

## One host

Four nodes on 16 cores, with files in `/dev/shm`. Times are the median and range of nine runs, three on each of three clusters,
after a warm-up. The peer is the fastest one for that work, and ran two or three times on one cluster.

| Work and command | Seconds | A cluster's first run | Peer | Precise | Pipelined |
| --- | --- | --- | --- | --- | --- |
| Main job, 1 GB in 2,392 tiles: `main_job T1` | 1.31 (1.12 to 1.46) | 1.48 to 1.60 | frisky | 16.5 (13x) | 7.6 (5.9x) |
| The same in 32 tiles: `main_job T2` | 1.39 (1.26 to 1.53) | 1.50 to 1.67 | Dask | 2.35 (1.7x) | 1.71 (1.2x) |
| 20 steps of a Python function on 4,096 tiles of 32x32: `task_throughput` | 0.111 (0.093 to 0.148) | 0.13 to 0.15 | frisky | 2.12 (19x) | 1.88 (17x) |
| The same with `commit_interval=0` | 0.225 (0.183 to 0.271) | 0.20 to 0.25 | frisky | 9.4x | 8.4x |

The first three rows precede the [fusion of launches](../../docs/internals/runahead.md#fusion). At half the size on 8 cores, in three series that alternated with
release 0.2, the 20 steps take 39 to 41 ms against 62 to 80 ms, and the first job 0.77 to 0.86 s against 0.85 to 0.91 s.

On a new virtual machine, whose memory has not been touched, the first job can take twice as long.

### Small launches

`small_launches` and `fault_latency`, on three clusters. Each figure is the median cluster's, with the worst in parentheses.
The worst cluster, and frisky's single one, ran in a series that waited for the physical host's CPUs.

| | p50, ms | p99, ms | frisky's p50 and p99 |
| --- | --- | --- | --- |
| A fallible launch of 16 tiles, in a [loop that repeats it](../../docs/internals/runahead.md#tight-loops) | 0.76 (1.07) | 2.1 (3.2) | 2.2 and 3.1 |
| The same with `sync()` after each | 5.4 (7.5) | 7.1 (9.4) | |
| From 10,000 failing tasks to the next committed launch, 300 faults | 9.7 (14.5) | 12.2 (19.6) | 336 and 411, of 9 faults |

A client issues 17,100 (10,100) safe launches per second. This table also precedes fusion, which halves the first row's p50 and doubles
its p99: 0.26 to 0.30 and 3.6 to 4.8 ms, against 0.45 to 0.53 and 1.4 to 2.3 ms in release 0.2 (8 cores, three alternating series).

### Cost of precision

`precision_cost --repeats 1`, on three clusters: dependent launches of 128 tasks on 32 nodes and 32 cores. Times are median
seconds, with the worst in parentheses.

| Work | Blocking | Safe launches alone | Runahead (default) | Deferred |
| --- | --- | --- | --- | --- |
| 40 launches that sleep 4 ms, log-normal with sigma 1 | 2.33 (2.33) | 2.32 (2.32) | 0.90 (0.90) | 0.92 (0.92) |
| The same, with every prediction wrong | 2.32 (2.33) | 2.32 (2.32) | 2.35 (2.36) | 0.92 (0.93) |
| 400 launches that do not sleep | 2.74 (2.95) | 2.50 (2.75) | 1.36 (1.70) | 0.65 (0.67) |

The last row precedes fusion. With 6 nodes on 8 cores, it now takes 0.36 to 0.42 s with runahead and 0.22 to 0.26 s deferred, but 1.3 to 1.9 s
blocking, which never fuses (`--nodes 6 --workload short --repeats 3`, three series).

### Task rate, memory and start-up

| What | Command | Result |
| --- | --- | --- |
| Committed tasks/s of 48 nodes on 8 cores | `sustained_throughput --nodes 48 --tiles 384 --cores 8 --duration 4` | 443,000 to 489,000, counting each fused launch; 29,000 to 39,000 without fusion. Three runs |
| Peak memory of all processes in the main job, 0.5 GB | `main_job_memory` | 4.75 times the data in three runs; 4.97 and 5.06 with `--jobs 2` |
| The same at 10 GB | `main_job_memory --cores 32 --shape 240 2281 4552 --jobs 2` | 2.56 times the data; one run |
| A node and its executors, with 220,000 tasks in flight | `memory --cores 4` | 87% of `memory_limit`; loaded, one run |
| A node in 34 built-in operations, with tiles of 1 MB and 66 MB, on one and two hosts | `operation_memory` | At most 99.2% of `memory_limit`; loaded, one run each |
| Start of 600 nodes of one executor | `startup --nodes 600 --idle-seconds 2` | 5.2 s, and then 22 MiB (PSS) for each node with its executor; one run |

## Between hosts

`host_transfers --mebibytes-per-core 128 --rounds 2`, between two such hosts: GB/s, and CPU seconds per GB at both ends in parentheses.

| Cores per host | Plain TCP | Replication | Shuffle with its tasks | Gather | Upload |
| --- | --- | --- | --- | --- | --- |
| 1 | 1.68 (0.75) | 1.32 (1.51) | 0.90 (2.07) | 1.42 (2.03) | 1.30 (1.76) |
| 4 | 6.67 (0.68) | 3.71 (1.68) | 2.32 (2.40) | 1.28 (2.13) | 1.57 (2.03) |
| 16 | 15.97 (1.24) | 10.81 (2.19) | 5.12 (3.83) | 1.16 (2.46) | 1.41 (3.25) |

## Failures and slow nodes

`fault_cost` runs 640 sleeping tiles of 0.25 s on 16 nodes, which takes 10.1 s undisturbed. The table has multiples of that time, as the
range of three runs. Several scenarios ran side by side on 8 cores.

| Event | Scenario | Time |
| --- | --- | --- |
| A node is killed | `kill` | 1.11 to 1.12 |
| Three nodes restart | `restarts` | 1.09 to 1.10 |
| Three nodes go silent | `three-pauses` | 1.24 to 1.28 |
| A node joins | `join` | 0.96 to 1.00 |
| A node runs at a quarter of the speed | `slow-node` | 1.08 to 1.09 |
| The last tile fails, and the launch is retried | `last-tile`, also with `-file`, `-map`, `-passes` and `-xarray-blocks` | At most 1.08 |
| Five tiles fail, one by one | `five-tiles`, with the same suffixes | At most 1.29 to 1.47, by the route |
| 32 bad tiles, with `find_failures` | `find-failures` | 1.12 |

`node_loss --kills 8 --pauses 1`, on three clusters of 8 nodes, measures the gap between commits. A kill stalls them for 82 ms in the
median and 99 ms at worst, and a silent node for 3.6 to 4.0 s. Separate machines has losses during the main job.

`broken_links --nodes N --links L --kind K --seconds 20` breaks one or three links between live nodes during a loop of shuffles:
both ways, one way, or for large packets. The job stalls once, for 2.5 to 3.2 s among 4 or 8 nodes and 3.2 to 4.3 s among 40, and no
node is evicted (loaded, one run of each of the 18 cases).

## Data that does not fit

`large_archive --cores 2 --nodes 2 --layout steps --analysis NAME --systems SYSTEM --rounds 1 --warmups 0`, and `--layout series`,
read a Blosc archive in `/dev/shm`: 4.8 GB with one time step per chunk, or 6.1 GB with chunks of one year. Nodes and Dask's workers
have 512 MiB each. Dask spills at that limit, and **may be much faster with more memory**. Four runs shared a machine of 8 cores, each on its
own two, and the systems alternated. Times are median seconds of three, with `reorder`'s worst and Dask's best in parentheses. *Reads* is the bytes read, as a
multiple of the archive. "> 90" means that the process was stopped after 90 s, which includes its start-up.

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

User functions on an archive of 3.8 GB, with `--memory-mib 384`:

| Analysis | One step per chunk | Dask | A year per chunk | Dask |
| --- | --- | --- | --- | --- |
| apply-ufunc | 4.3 s | 31.1 s | 3.9 s | 19.3 s |
| map-blocks | 6.0 s | 41.9 s | 7.1 s | 33.4 s |
| detrend | 53.0 s | stopped after 400 s (one run) | 48.1 s | 60.9 s |
| detrend-deferred | 39.0 s | | 37.3 s | 62.8 s |

An expression over a file is evaluated at each use. Reducing one of 531 MB takes 0.37 s once and 1.76 s eight times, or 0.58 s
with `persist()` (release 0.2, loaded).

## Files

`object_store --rounds 3 --minio PATH` runs the main job on 250 MB from and to a MinIO server on the same cores, with 50 ms added to each
request. Times are the median and range of three alternating runs, loaded. No cloud service was measured.

| Cores | Seconds | Precise Dask | Pipelined Dask |
| --- | --- | --- | --- |
| 16 | 2.69 (2.47 to 2.79) | 4.17 (1.6x) | 3.22 (2.96 to 3.34; 1.2x) |
| 4 | 3.96 (3.56 to 4.82) | 7.50 (1.9x) | 6.77 (6.33 to 6.87; 1.7x) |

`file_features --feature s3 --cores 4 --nodes 2 --minio PATH` gives these seconds, as `reorder` / Dask (loaded). The first two of 2 MB are medians of
three, and the others single runs.

| S3 | Array, read | Array, write | xarray, read | xarray, write | xarray, append |
| --- | --- | --- | --- | --- | --- |
| 2 MB | 0.20 / 0.41 | 0.85 / 0.84 | 0.71 / 1.18 | 1.66 / 4.67 | 1.93 / 3.81 |
| 187 MB | 1.38 / 2.87 | 2.96 / 7.10 | 1.47 / 3.47 | 4.42 / 10.29 | 4.54 / 8.17 |

**Release 0.2.** `file_features --cores 8` gives these seconds, as `reorder` / Dask, after a warm-up, while other benchmarks used
other cores. Dask wins where they are bold.

| Feature | 2 MB, median of 3 | 187 MB, one run |
| --- | --- | --- |
| Directory, array, read | 0.016 / 0.092 | 0.13 / 0.24 |
| Directory, array, write | 0.032 / 0.090 | 0.18 / 0.60 |
| Directory, xarray, read | 0.024 / 0.089 | 0.12 / 0.25 |
| Directory, xarray, write | 0.074 / 0.134 | 0.51 / 0.59 |
| Directory, xarray, append | **0.149 / 0.132** | 0.52 / 0.64 |
| Directory, xarray, rechunk | 0.094 / 0.144 | 0.56 / 0.95 |
| NetCDF, read | 0.034 / 0.083 | 0.12 / 0.24 |
| NetCDF, `open_mfdataset` (Dask without `parallel=True`) | 0.129 / 0.321 | 0.52 / 1.42 |
| NetCDF, write | 0.056 / 0.182 | 0.18 / 0.55 |
| NetCDF, write with zlib | 0.045 / 0.198 | 0.58 / 4.24 |

## Libraries

`library_calls`, with 3 nodes on 6 cores.

**Release 0.2** (loaded): median seconds of three rounds, with the first and the worst later run in parentheses.

| | 730 x 45 x 90: `reorder` | Dask | 1461 x 180 x 360: `reorder` | Dask |
| --- | --- | --- | --- | --- |
| xclim 0.62 | 0.51 (1.09, 0.73) | 1.75 (9.54, 2.01) | 4.49 (5.61, 5.77) | 4.92 (6.75, 5.59) |
| xsdba | 0.81 (26.0, 1.59) | 1.64 (17.9, 1.67) | 8.20 (14.8, 10.4) | 8.38 (11.2, 8.70) |
| xgcm | 0.10 (1.47, 2.12) | 0.58 (0.77, 0.58) | 0.58 (2.09, 1.66) | 1.50 (1.57, 1.52) |
| xskillscore | 0.11 (4.04, 4.88) | 0.64 (3.63, 0.66) | 1.17 (6.29, 3.86) | 2.08 (2.22, 3.62) |
| xrft | 0.17 (0.67, 0.46) | 0.63 (0.67, 0.76) | 2.76 (5.08, 5.06) | 2.46 (3.42, 2.84) |
| xeofs | 0.82 (1.37, 0.85) | 8.46 (10.5, 8.47) | 9.49 (10.3, 9.90) | 34.3 (43.8, 34.4) |
| flox | 0.11 (2.51, 0.17) | 0.48 (2.60, 0.54) | 0.79 (0.63, 0.81) | 1.60 (2.38, 1.83) |
| pint | 0.09 (0.18, 0.09) | 0.26 (0.37, 0.26) | 0.38 (0.43, 0.51) | 0.83 (1.47, 1.02) |

## `ro.map`

`item_map`: median seconds and range of three rounds on one cluster. The first three rows are from release 0.2.

| Items | `reorder` | Dask |
| --- | --- | --- |
| 16 | 0.008 (0.007 to 0.011) | 0.032 (0.029 to 0.035) |
| 10,000 | 0.43 (0.39 to 0.67) | 10.5 (9.7 to 10.9) |
| 256 log-normal sleeps | 2.26 (1.64 to 2.54) | 1.96 (1.68 to 2.52) |
| 64 results of 4 MB | 0.26 (at most 0.30) | 0.31 (0.29 to 0.34) |

## xarray analyses, during the development of 0.5

`xarray_analyses --size large`: 3 hosts of 2 executors with TLS, against Dask 2027.1 with flox, frisky 0.7.2, and frisky with
dask-array, on the same 6 cores. The systems alternate for one first run and three timed ones, and every result is verified. Five groups of
analyses ran side by side on a separate 32-core machine, so they shared its caches and memory bandwidth. Times are milliseconds for a variable of
379 MB, and the ratio is to the fastest peer. A peer that raises is left out, which may raise a ratio. dask-array skips `open_mfdataset`, where it can hang.

| Analysis | Median | First | Worst | Dask | frisky | frisky, dask-array | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `write_rechunked` | 1,940 | 1,890 | one run | 2,320 | 1,730 | 2,810 | 0.89 |
| `compute_eulerian_mean` | 950 | 1,062 | 1,030 | 1,710 | 1,083 | fails | 1.14 |
| `reduce_beyond_memory` | 2,440 | 3,090 | one run | 2,790 | 3,340 | 2,820 | 1.14 |
| `select_derived` | 105 | 101 | 110 | 203 | 206 | 124 | 1.18 |
| `average_variables` | 1,092 | 1,235 | 1,132 | 1,693 | 1,609 | 1,305 | 1.20 |
| `average_files` | 2,100 | 2,630 | one run | 5,310 | 2,530 | skipped | 1.20 |
| `select_stations` | 300 | 271 | 351 | 398 | 398 | 365 | 1.22 |
| `reduce_derived` | 701 | 888 | 805 | 996 | 1,237 | 1,040 | 1.42 |
| `compute_quadratic_mean` | 710 | 951 | 918 | 1,404 | 1,217 | 1,013 | 1.43 |
| `run_small_queries` | 451 | 407 | 461 | 941 | 666 | 850 | 1.48 |
| `apply_stencil_with_slow_node` | 1,480 | 2,560 | one run | 3,020 | 2,550 | 2,250 | 1.52 |
| `write_netcdf` | 464 | 1,979 | 953 | 737 | fails | fails | 1.59 |
| `compute_vorticity` | 734 | 860 | 739 | 1,515 | 1,232 | 1,279 | 1.68 |
| `regrid_field` | 420 | 835 | 506 | 1,032 | 710 | 789 | 1.69 |
| `compute_regional_means` | 448 | 474 | 478 | 769 | 785 | fails | 1.72 |
| `apply_stencil` | 517 | 879 | 557 | 2,051 | 1,915 | 1,002 | 1.94 |
| `detrend_series` | 880 | 750 | one run | 3,640 | 2,520 | 1,820 | 2.07 |
| `compute_eofs` | 2,014 | 2,792 | 2,150 | 14,853 | 11,467 | 5,410 | 2.69 |
| `compute_hourly_climatology` | 359 | 362 | 379 | 1,046 | 1,037 | fails | 2.89 |
| `compute_quantiles` | 560 | 750 | one run | 2,640 | 3,740 | 5,180 | 4.71 |
| `multiply_matrices` | 931 | 2,403 | 1,204 | 12,278 | 9,331 | 4,585 | 4.92 |
| `compute_rolling_percentile` | 680 | 1,040 | one run | 4,160 | 4,590 | fails | 6.12 |
| `compute_anomaly_mean` | 646 | 2,007 | 655 | 12,692 | 6,201 | fails | 9.60 |

The geometric mean is 1.93x, and 2.73x Dask alone. Rows with "one run" are from a series that a time limit stopped, and give its first timed round.
The next ten were written to check that the gains carry over. Three of them, the cumulative sum, the coarsening and the warmest day, have since guided a fix.

| Analysis | Median | First | Worst | Dask | frisky | frisky, dask-array | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `accumulate_degree_days` | 553 | 784 | 566 | 1,013 | 712 | 545 | 0.99 |
| `find_spells` | 845 | 1,415 | 915 | 999 | 981 | 1,198 | 1.16 |
| `compute_daily_changes` | 676 | 609 | 711 | 1,604 | 835 | fails | 1.24 |
| `count_hot_days` | 381 | 385 | 384 | 625 | 516 | fails | 1.35 |
| `coarsen_to_store` | 565 | 732 | 687 | 921 | 823 | 807 | 1.43 |
| `compute_error` | 493 | 1,074 | 685 | 1,061 | 817 | 759 | 1.54 |
| `find_warmest_day` | 331 | 323 | 431 | 649 | 594 | 516 | 1.56 |
| `compute_daily_range` | 440 | 470 | 450 | 1,181 | 982 | fails | 2.23 |
| `compute_composite` | 668 | 930 | 725 | 1,704 | 1,567 | fails | 2.35 |
| `find_smoothed_maximum` | 500 | 1,937 | 508 | 18,101 | 11,162 | 1,649 | 3.30 |

Their geometric mean is 1.60x, and 2.60x Dask alone.

## Separate machines

Release 0.3, on virtual machines with a tunnelled network. The main job writes no files.

### 16 machines of 4 cores

| Work and command | Seconds | First job | Precise Dask | Pipelined Dask |
| --- | --- | --- | --- | --- |
| Main job, 4 GB in 128 tiles: `machines run M1` | 3.14 (3.01 to 3.17) | 4.98 | 10.5 (3.3x) | 6.26 (2.0x) |
| The same in 2,392 tiles: `machines run M2` | 3.58 | 3.27, on warm nodes | 44.1 (12x) | 35.7 (10x) |

The systems ran in turn: three runs after the first in the first row, and one in the second. A cluster's first job is slower because
the hypervisor must provide each page. On another set of machines the job took 3.3 s, and its bytes over plain TCP (`machines plain-tcp`)
plus its computing added up to 3.0 s.

`job_recovery M2 --runs 12` kills one of the 16 nodes, at another point in each job. The job then takes 1.19 times as long in the
median and 1.40 at worst, and sends 1.04 and 1.25 times the bytes. Undisturbed runs took 2.8 to 3.8 s. With 16 nodes on one host of 8
cores and a quarter of the data, 11 kills cost 1.12 and 1.36 times the time. Results of reductions that are kept for this take 7% of the data's size.

### 600 machines of one core

Three of the machines ran only coordinators, and each failure below removed its machine, so 591 to 597 nodes took part.

| Work and command | Result |
| --- | --- |
| Main job on 128 GB that is generated in the cluster: `machines run M3` | 25.8 s (23.0 to 29.5) in three runs: about 10 s for the shuffle, 9 s for computing and 7 s for the final copy. It sends 164 GB. Release 0.2 took 26.3 and 26.8 s there |
| The same, while three machines lose power | 35.8 s and 247 GB. One run |
| One long launch: `machines long-launch --tiles 72000` | 33.2 s, and 32.4 s with two power losses and a pause; 147 tasks ran again. One run each |
| A loop of launches that [fuse](../../docs/internals/runahead.md#fusion): `sustained_throughput` | 2.7 million committed tasks/s, where each launch of a chain counts its own tasks. A launch takes 0.4 ms at p50 and 46 ms at p99. One run of 10 s |
| From 10,000 failing tasks to the next commit: `fault_storm` | 129 ms at p50 and 283 ms at worst in 39 cycles |
| The same in deferred mode, with 302,400 tasks in flight and younger errors first | The right error in each of 41 cycles, with a p50 of 0.64 s, of which 0.5 s is a sleep. The cycle with a power loss took 1.5 s |

Every step waits for the slowest machine. While three machines each ran the coordinators and nodes of two clusters, the first main job
took 82 s, and the next two 41 and 34 s. So give the coordinators of a large cluster cores of their own.

## The main job from and to an object store, before every function's result was stored

Single runs, each on another cluster.

| Nodes | Data | Memory | Seconds | Limit | Pipelined Dask |
| --- | --- | --- | --- | --- | --- |
| 16 machines of 8 cores, which are also the store | 50 GB | 5.1 | 68 at first, then 42; 71 with xarray. On slower clusters, 99 to 162 | 21 to 27 | 124 |
| 16 machines with 4 executors each, scratch and no disk; 16 for the store | 50 GB | 0.25 | 174. With a power loss of one machine in mid-shuffle, 215 | 101 | 325 and 323, with local disks |
| 467 machines of one core; 32 for the store | 188 GB | 5.3 | 97 at first, then 85 | 39 | Not run |
| 600 nodes on 75 machines of 8 cores; 24 for the store | 188 GB | 5.3 | 164 at first. Then 132, with a power loss of a failure domain of 80 nodes | About 60 | Not run |

# Targets of release 0.5

[Performance](../../docs/reference/performance.md) has the commands. Unless a row says otherwise, the runs are from six virtual machines of 32 EPYC cores that ran
nothing else, one per commit below. The systems alternated, and no verification failed. Release 0.4 is 1f2455e6, 0.3 is b7238fd, and the baseline is 924ed66.

| Target | Goal | Figure | Method | Commit | Verdict |
| --- | --- | --- | --- | --- | --- |
| S1 | 1.5 reads; 1.5x Dask | One decode. Memory 5: 0.84x with arrays, 0.87x with xarray. At 3, Dask does not finish | `beyond_memory`, 3 runs | 3649f0e1 | Reads met; speed **missed** |
| S2, scratch | One decode; I/O 10x; 2x Dask | One decode; I/O 7.8x and 6.6x. Memory 0.5: 1.56x with arrays, 2.25x with xarray. At 0.25, Dask exceeds 80 s | The same | 3649f0e1 | Bytes met; speed met with xarray at 0.5, **missed** with arrays, not established at 0.25 |
| S2, disk | The same | Memory 0.5: over 80 s, Dask 59 and 63. At 0.25: 1.00 to 1.09 decodes, I/O 24x to 27x | The same, arrays only | d32d3502 | **Missed** |
| S3 | Fan-in 1.5x; kill 1.35x | 1.5x to 1.6x on 8 nodes, 1.9x to 2.0x on 3. The kill: 1.08x, one run | `full_size_counts` | 737867f7, d32d3502, e97836ed | Fan-in **missed**; kill met |
| S4 | A tenth of 2.8 ms per file | 0.078 ms, one run. A launch's size was not measured again | `full_size_counts files` | e97836ed | Met |
| S5 | 90% busy | 88%, from 83 to 90% in 18 runs | `full_size_counts executors` | 737867f7 | **Missed** |
| M6 | 2x Dask, or 1.2x the roofline | Arrays 4.47 s, xarray 4.40: 1.1x Dask's `p2p`, 1.7x to 1.8x the roofline | `two_hosts`, 10 runs; `p2p` 4 | e1ee3d24, 3649f0e1 | **Missed** |
| M8 | 2x Dask | Files 1.17x and 1.16x. S3 1.10x and 1.15x in one warm round | `beyond_memory --cores 32` | e1ee3d24, d32d3502 | **Missed** |
| T6 | As fast as 0.3 | Runahead 0.39 s against 0.40; deferred 0.29 against 0.26 | `precision_cost`, 3 series | e1ee3d24 | Runahead met; deferred **missed**, with overlapping ranges |
| L1 | No call slower than Dask | First calls 0.47x and 0.82x; later xclim 5.7x, xsdba 0.73x | `library_calls`, 3 sessions | e97836ed | **Missed** |
| B1 | 3x and 2x; none below 1x | 1.95x and 1.45x; worst 0.94x and 0.90x | `xarray_analyses`, 3 runs | e97836ed | **Missed** |
| C1 | 1.2x; 5%; 10% | 0.84x to 0.89x; 0.7 to 1.4%; 7.9 to 8.1%. Files only | `checkpoints`, 3 series | 737867f7, 5958ae11 | Met |
| C2 | No loss with notice, else one interval | No loss at the wall time; 2.2 to 4.6 s after SIGKILL, at an interval of 5 s; 0 bytes read | `allocation_end`, 3 runs each, real Slurm | d32d3502 | Met |
| C3 | No error; 1.25x | 1.06x, 1.08x, 1.22x | `job_generations`, real Slurm | d32d3502 | Met |
| F1 | No loss; 0.6% | No loss in 3 runs; 0.50% | `correlated_failures`, `shard_placement` | 737867f7 | Met |
| F2 | Checkpointed arrays read correctly | Not measured again. [23 earlier runs](../decisions/refill.md) matched NumPy | | | Met then, if the lost blocks fit |
| F3 | No error; 1.5x | No error; 1.42x to 1.51x, with 2 of 9 runs above 1.5 | `unhealthy_host` | 737867f7 | Median met; worst **missed** |
| F4 | No loss | None in 3 runs on 64 hosts, or in 3 on [16 machines](scale-test-of-release-0.5.md). With 16 hosts on 4 loaded cores, 1 of 6 lost data | `correlated_failures notice` | 737867f7 | Met, but **not under CPU contention** |
| U1 | 2%; 2 s behind | No cost that a spread of 10% resolves. 1.1 s behind on two hosts, 1.3 s on 600 local nodes, 3.3 s on [75 machines](scale-test-of-release-0.5.md) | `two_hosts`, `main_job`, `shared_store` | 737867f7 | No cost seen; lag **missed** on 600 real nodes |
| X1 | Verified; 2x Dask, or 1.25x the network | Verified, with the power loss and the restore. 1.86x Dask, 1.7x the limit | [Single runs](scale-test-of-release-0.5.md) | See there | Verified; speed **missed** |
| X2 | Verified; 40,000 tasks/s | 600 nodes on 75 machines, with a lost domain; 2.7 million tasks/s | The same | See there | Met |
| R4 | 1.35x | 1.09x, worst 1.21x. Another 4 kills: at most 1.23x | `job_recovery M2`, 6 kills, 16 hosts of one machine | 5958ae11 | Met |
| M4 | 2.7x | 2.38x to 2.40x | `main_job_memory`, 3 runs | 737867f7 | Met |
| T7 | About 12 ms | 11.9 to 12.1 ms; 18 to 26 on noisier machines | `fault_latency`, 3 clusters | e97836ed | Met |
| T8 | About 0.1 s | 0.095 s, worst 0.12 | `node_loss`, 24 kills | e97836ed | Met |
| T9 | Within `memory_limit` | 88 to 98% | `memory --cores 4`, 3 runs | 737867f7 | Met |

## Runs

Times are seconds in the order of the runs. Semicolons separate clusters, and a cluster's first job comes first. *Wait* is the time for which a machine's
CPUs waited for the physical host's during a series.

### M6

| | e1ee3d24; wait 64, 6 and 30 s | 3649f0e1; wait 82 and 141 s |
| --- | --- | --- |
| Arrays | 8.34, 4.40, 4.44; 4.59, 4.01, 4.03; 4.72, 4.50, 4.25 | 4.68, 4.78, 4.61; 5.86, 5.09, 4.50 |
| xarray, on the same clusters | 6.20, 4.46, 4.18; 4.40, 3.79, 3.86; 4.84, 4.34, 4.15 | 4.46, 4.98, 4.56; 6.11, 4.66, 4.50 |
| Dask `p2p`, beside the first cluster | 5.90, 4.79, 4.91 | 6.53, 4.74, 5.00 |
| Dask `p2p-compressed`, beside the second | | 8.10, 5.00, 5.70 |
| Dask `tasks` | 9.85, 5.91, 5.29; 6.25, 5.07, 5.31; 6.52, 5.32, 5.00 | |
| Dask `tasks-compressed` | 5.89, 5.77, 5.53; 5.30, 5.22, 5.59; 5.08, 5.28, 5.38 | |
| 0.4, arrays | 5.66, 5.40; 5.87, 5.16; 5.76, 5.62 | |
| 0.4, xarray | 6.38, 5.51; 5.92, 5.93; 6.14, 6.05 | |
| Arrays with shared memory | 6.89, 3.97, 3.74 | |
| The baseline with shared memory; `two_hosts` does not run on it | 5.37, 4.61, 5.27 | |
| Roofline | 2.53 (2.52 to 2.54) | |

**The earlier 1.27x was not against Dask's best configuration:** `two_hosts` had only `tasks`, and `p2p` is faster. Beside `p2p` on the last machine, the ratio was only 1.02x to 1.04x.

### M8

| | Files, e1ee3d24 | S3, e1ee3d24 | S3, d32d3502, third round | S3, 3649f0e1; wait 206 s |
| --- | --- | --- | --- | --- |
| Arrays | 5.35, 3.95, 4.21 | 7.10 | 5.22 | 11.51, 6.14 |
| xarray | 5.00, 3.97, 4.23 | 5.49 | 5.00 | 8.05, 5.42 |
| Dask `p2p-compressed` | 5.11, 4.88, 4.92 | 5.86 | 5.75 | 14.32 |
| Dask `p2p` | 7.12, 4.92, 4.89 | 9.43 | | |
| Dask `tasks` | 5.40, 5.78, 5.32 | 6.81 | 6.74 | |
| Dask `tasks-compressed` | 5.37, 6.80, 5.23 | 6.46 | 6.36 | |
| 0.4 | Arrays 5.56, 5.07; xarray 6.04, 5.44 | | Arrays, first rounds: 8.93, 7.10 | |

A time limit around the command ended both later series on S3. It cost the first two rounds' figures of one, and the last verification of each. The baseline lacks modules that these benchmarks import.

### S1 and S2

Each run had a new cluster, and the settings ran side by side on separate cores. In the first three series, two settings also spilled to the disk that held all nodes' directories.

| Memory | System | d32d3502; wait 7, 632 and 558 s | 3649f0e1; wait 43, 29 and 269 s |
| --- | --- | --- | --- |
| 5 | Arrays | 18.9; 23.8; 29.7 | 16.1; 16.0; 21.4 |
| | xarray | 15.7; 27.9; 14.1 | 13.8; 15.5; 19.8 |
| | bf7591fc, arrays and xarray | | 16.1, 14.4; 14.5, 13.6; 21.7, 17.9 |
| | Dask `p2p` | Spill limit; spill limit; 23.5 | 12.7; 13.5; 17.8 |
| | Dask `p2p-compressed` | 18.3; 27.7; 20.8 | |
| | Dask `tasks-compressed` | 14.4; 18.7; 15.2 | Spill limit; 13.7; 16.3 |
| 3 | Arrays | 20.0; 25.2; over 30 | 16.6; 15.7; 20.8 |
| | xarray | 17.6; over 30; 20.9 | 15.2; 15.8; 18.8 |
| | Dask, both compressed variants | Spill limit, six times | |
| 0.5, scratch | Arrays | 30.4; 44.3; 42.0 | 37.6; 37.7; 47.4 |
| | xarray | 38.8; 42.2; 51.9 | 25.4; 26.1; 33.5 |
| | Dask `p2p-compressed` | 75.1; over 80; 59.4 | 58.7; 62.1; 56.1, not verified |
| 0.25, scratch | Arrays | 47.8; 69.4; over 80 | 55.1; 54.8; 67.4 |
| | xarray | 46.3; 62.1; 47.8 | 33.9; 36.9; 39.8 |
| | Dask `p2p-compressed` | Over 80, one run | |
| 0.5, disk | Arrays | Over 80, three times | |
| | Dask `p2p-compressed` | 63.2; over 80; 59.1 | |
| 0.25, disk | Arrays | 86.6; 103.4; 109.3 | |

The runs that exceeded their timeouts were not diagnosed. At memory 5, [an earlier machine](main-job-under-memory-limits.md) gave 13.7 and 11.2 s against Dask's 12.6.
Here bf7591fc was about as slow as the release, within 14%, so most of that difference is not from the last changes.

### The other targets

| | Runs |
| --- | --- |
| T6: blocking, runahead, deferred; medians of three | 0.5: 1.17, 0.356, 0.247; 1.25, 0.390, 0.293; 1.39, 0.468, 0.303. 0.4: 1.49, 0.745, 0.612; 1.34, 0.709, 0.635; 1.28, 0.744, 0.596. 0.3: 1.12, 0.407, 0.258; 1.24, 0.404, 0.282; 1.14, 0.397, 0.256 |
| T7: p50 and p99, ms; no wait | 0.5: 8.9, 11.9; 8.9, 12.1; 9.1, 12.1. 0.4: 8.6, 11.9; 9.2, 13.3; 8.1, 10.5 |
| T7, 5958ae11; wait 8 to 26 s | 0.5: 15.2, 25.7; 12.2, 18.2; 12.5, 19.0. 0.4: 8.8, 12.7; 26.3, 45.3; 16.6, 39.6 |
| T7, 737867f7, beside T8 | 14.3, 19.7; 13.5, 21.5; 15.9, 24.5 |
| T8: median and worst of 8 kills, ms | 0.5: 97, 122; 93, 105; 95, 121. 0.4: 97, 115; 85, 102; 84, 99. Beside T7: 96, 123; 91, 113; 108, 134, with pauses of 4.2, 3.7 and 3.7 s |
| T9: peak MB of 268, side by side | 237; 262; 248 |
| M4 | 2.38x in 8.8 s; 2.39x in 10.1; 2.40x in 9.3 |
| R4: undisturbed, killed; wait 655 s | 5.42, 5.01; 4.59, 5.45; 4.52, 5.00; 4.26, 4.56; 4.51, 4.78; 4.07, 4.83 |
| R4, 737867f7, until a limit of 200 s ended the series | 3.87, 4.46; 3.97, 4.29; 4.06, 4.36; 3.62, 4.47 |
| F3: detection seconds and ratio after it; two clusters side by side | Kill: 3.9, 1.46; 3.6, 1.49; 3.4, 1.48. Hang: 5.6, 1.42; 4.2, 1.51; 5.3, 1.48. Slow: 6.3, 1.47; 5.4, 1.49; 9.5, 1.51 |
| F1: repair | 0.55; 0.60; 0.59 |
| F4 | Whole drains took 1.82 and 2.87 s, so the notice was 0.91 s |
| U1, two hosts, after a warm-up | Closed: 4.83, 4.94, 4.67, 4.62, 4.91, 4.92, 5.46, 5.31. Open, after each: 4.80, 4.69, 4.39, 4.38, 4.67, 4.44, 5.68, 4.30 |
| U1, 600 nodes on 32 cores | Closed: 13.10, 7.26, 5.35, 6.78. Open: 5.84, 8.01, 7.59, 6.69. The lag is the greatest age of a summary that a process polled; no browser drew it |
| C1: time ratio; periodic cost | 0.84, 0.89, 0.87; 8.1%, 8.1%, 7.9% |
| C2: lost seconds, and seconds to resume | Wall time: 0, 7.2; 0, 6.5; 0, 6.8. SIGKILL: 4.6, 7.1; 2.2, 5.1; 4.3, 7.0. The benchmark is a script; `test_hpc_guide.py` passed the wall time in a Jupyter kernel |
| C3: expiring, lasting; side by side | 122.5, 113.5; 120.2, 113.1; 120.3, 98.5 |
| S3: fan-in 16, then 700, d32d3502 | 8 nodes: 0.45, 0.50, 0.47; 0.72, 0.67, 0.70. 3 nodes: 0.34, 0.39, 0.27; 0.54, 0.77, 0.65 |
| S3: the same, last runs at 737867f7 | 8 nodes: 0.43; 0.71, 0.67. 3 nodes: 0.51; 0.97, 1.04 |
| S3: 470,000 blocks | 73.5 undisturbed, 79.3 with the kill |
| S4 | Opening 39.4, of which 7.8 are the client's CPU; reductions 4.9 and 4.7 |
| S5: percent busy, both layouts of blocks | 88.4, 83.2, 88.5, 90.1, 89.4, 85.8; 87.3, 85.1, 88.6, 88.6, 86.3, 89.4; 89.2, 88.3, 90.1, 88.9, 88.1, 87.5 |
| L1, xclim: first call, later median | 15.95, 0.31; 16.32, 0.29; 16.22, 0.29. Dask: 7.61, 1.64; 8.06, 1.64; 7.54, 1.69 |
| L1, xsdba | 11.77, 0.94; 11.79, 0.93; 12.03, 1.03. Dask: 9.49, 0.63; 11.71, 0.69; 9.64, 0.70 |

### B1

Milliseconds, with five groups side by side on 6 cores each. A dash is a peer that failed or was skipped.

| Analysis | Median | First | Worst | Dask | frisky | frisky, dask-array | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `average_variables` | 1122 | 1011 | 1229 | 1443 | 1050 | 1247 | 0.94 |
| `compute_eulerian_mean` | 891 | 925 | 957 | 1464 | 959 | - | 1.08 |
| `select_stations` | 275 | 292 | 317 | 362 | 343 | 300 | 1.09 |
| `reduce_beyond_memory` | 1709 | 2499 | 1916 | 2195 | 2746 | 1914 | 1.12 |
| `regrid_field` | 427 | 520 | 442 | 1049 | 721 | 539 | 1.26 |
| `select_derived` | 111 | 107 | 130 | 176 | 202 | 142 | 1.28 |
| `reduce_derived` | 712 | 693 | 829 | 1018 | 933 | 984 | 1.31 |
| `apply_stencil_with_slow_node` | 1443 | 2219 | 1470 | 1905 | 2651 | 3248 | 1.32 |
| `compute_quadratic_mean` | 603 | 610 | 832 | 1269 | 997 | 826 | 1.37 |
| `write_rechunked` | 1295 | 1726 | 1472 | 1986 | 1788 | 3214 | 1.38 |
| `compute_regional_means` | 416 | 457 | 428 | 586 | 597 | - | 1.41 |
| `run_small_queries` | 367 | 322 | 468 | 858 | 762 | 578 | 1.57 |
| `apply_stencil` | 562 | 702 | 571 | 1463 | 1095 | 951 | 1.69 |
| `write_netcdf` | 383 | 511 | 516 | 678 | - | - | 1.77 |
| `compute_vorticity` | 625 | 1143 | 681 | 1270 | 1824 | 1179 | 1.89 |
| `detrend_series` | 689 | 711 | 721 | 2943 | 1911 | 1697 | 2.46 |
| `compute_hourly_climatology` | 304 | 658 | 352 | 756 | 754 | - | 2.48 |
| `average_files` | 961 | 1564 | 1062 | 4404 | 2400 | - | 2.50 |
| `compute_eofs` | 1570 | 3970 | 1779 | 10671 | 9308 | 4931 | 3.14 |
| `multiply_matrices` | 855 | 2721 | 911 | 9485 | 8084 | 3410 | 3.99 |
| `compute_quantiles` | 559 | 1841 | 587 | 2664 | 3032 | 4291 | 4.77 |
| `compute_rolling_percentile` | 488 | 713 | 495 | 3343 | 4484 | - | 6.85 |
| `compute_anomaly_mean` | 607 | 1961 | 645 | 8648 | 5764 | - | 9.50 |

The ten later analyses, of which three have since guided a fix:

| Analysis | Median | First | Worst | Dask | frisky | frisky, dask-array | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `accumulate_degree_days` | 462 | 521 | 519 | 821 | 550 | 415 | 0.90 |
| `find_spells` | 748 | 801 | 795 | 974 | 813 | 2080 | 1.09 |
| `compute_error` | 579 | 1010 | 638 | 1221 | 716 | 664 | 1.15 |
| `find_warmest_day` | 345 | 309 | 355 | 599 | 540 | 418 | 1.21 |
| `compute_daily_changes` | 538 | 621 | 553 | 1311 | 674 | - | 1.25 |
| `count_hot_days` | 361 | 670 | 370 | 577 | 465 | - | 1.29 |
| `coarsen_to_store` | 525 | 687 | 560 | 880 | 698 | 766 | 1.33 |
| `compute_composite` | 629 | 615 | 758 | 1366 | 1522 | - | 2.17 |
| `compute_daily_range` | 279 | 678 | 281 | 842 | 700 | - | 2.51 |
| `find_smoothed_maximum` | 473 | 1585 | 477 | 12662 | 8830 | 1245 | 2.63 |

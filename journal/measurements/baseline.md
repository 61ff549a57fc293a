# The baseline

The tag `baseline` is commit `924ed66199560031254b90682354054b423ec98c`, the first that runs the whole main job on
real processes and matches NumPy. The figures are from an export of that commit, on 4 nodes. The host is a virtual
machine with 32 EPYC cores that was shared with other work (load average 13 to 37), so they are upper bounds.

| Run | Cores | Wall time through the final commit | Logical tasks/s |
| --- | --- | --- | --- |
| `main_job T1`: 0.93 GiB, 2,392 tiles, files in `/dev/shm` | 16 | 1.57, 1.74, 4.58 s | 13,800 at the median |
| The same, first run on a new cluster | 16 | 5.08 s | 4,700 |
| The same, with a commit after each step | 16 | 2.15, 2.21, 3.16 s | 10,800 at the median |
| `reorder demo`: 125 MB, 1,612 tiles, files on disk, one run | 32 | 1.02 s | 15,900 |
| `reorder demo --input ostia_monthly.nc`: 348 tiles, one run | 32 | 0.88 s | 3,900 |

To compare a later version, run both alternately. `git archive baseline | tar -x -C DIR` has its own benchmarks;
run `PYTHONPATH=src python -m benchmarks.main_job T1 --systems reorder` in `DIR`.

Part of any later gain is in the job and not in the runtime: see "Changes to the job" in `main-job-roofline.md`.

## The final version against the baseline

Both commits ran alternately on an otherwise idle virtual machine with 32 EPYC cores, with 4 nodes on 16 cores. T1 and T2
are of `bd8775f`, and T4 is of `66d0d33`. Figures are medians with ranges.

| Run | Runs of each | Baseline | Final |
| --- | --- | --- | --- |
| T1 | 8, on two clusters | 1.63 s (1.50 to 1.76) | 1.44 s (1.33 to 1.55) |
| T1, first run on a new cluster | 2 | 4.39 and 1.89 s | 1.61 and 1.66 s |
| T2 | 3 | 1.61 s (1.60 to 1.68) | 1.46 s (1.43 to 1.57) |
| T2, first run | 1 | 1.97 s | 1.57 s |
| T3 at `bd8775f` | 3 | 0.126 s (0.113 to 0.128) | 0.133 s (0.133 to 0.135) |
| T3 at `66d0d33`, on another such machine | 3 | Not run | 0.113 s (0.112 to 0.113) |
| T4, fallible launch, p50 and p99 | 3 of 200 launches | 1.25 and 5.3 ms | 1.40 and 10.0 ms |
| T4, with a commit, p50 | 3 of 200 launches | 6.09 ms | 5.27 ms |
| T4, safe launches/s | 3 | 9,375 (8,965 to 9,497) | 10,552 (10,383 to 10,565) |

The main job gained about 10%. The baseline's 4.39 s was also the first run on that machine, so it may include the
hypervisor's page faults. The fallible launch became slower, and its p99 doubled; the cause was not profiled.

## Release 0.2 against both

Commit `e46857f` alternated three times with each older commit, without peers, on two otherwise idle virtual machines. Figures
are medians with ranges. The second machine had one timed run per cluster for T1 to T3, and the first had three.

| Run | 7cd7d75 | e46857f | Baseline, second machine | e46857f, second machine |
| --- | --- | --- | --- | --- |
| T1, s | 1.37 (1.25 to 1.46) | 1.36 (1.26 to 1.43) | 1.49 (1.44 to 1.72) | 1.43 (1.37 to 1.46) |
| T1, first run | 1.57 (1.57 to 1.65) | 1.54 (1.49 to 1.57) | 1.92 (1.85 to 1.95) | 1.48 (1.48 to 1.52) |
| T2, s | 1.35 (1.21 to 1.42) | 1.37 (1.26 to 1.47) | 1.52 (1.51 to 1.60) | 1.50 (1.41 to 1.57) |
| T3, ms | 106 (103 to 115) | 110 (96 to 126) | 120 (119 to 122) | 118 (110 to 125) |
| T4, p50, ms | 1.23 (1.15 to 1.31) | 0.69 (0.69 to 0.77) | 1.17 (1.12 to 1.53) | 0.75 (0.74 to 0.83) |
| T4, thousand safe launches/s | 11.5 (10.7 to 11.8) | 22.5 (19.4 to 24.5) | 9.8 (9.1 to 10.1) | 16.4 (14.1 to 20.3) |
| T6, 400 short launches, deferred, s | 0.48 (0.46 to 0.52) | 0.77 (0.63 to 0.84) | | |
| T7, p99, ms | 11.9 (9.7 to 13.2) | 11.2 (9.9 to 13.6) | 16.3 (15.7 to 17.0) | 15.1 (13.7 to 15.7) |

On one host only T4 gained clearly, and T6's short launches became slower.

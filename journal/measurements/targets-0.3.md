# The targets of release 0.3

[Performance](../../docs/reference/performance.md) has the commands and methods, and [missed-targets.md](missed-targets.md) the next steps.
The figures are of several late commits, which the sections below name. Release 0.2 is 9fe0683, and release 0.1 is 7cd7d75.

## Final results

These replace the rows of the same name in the next section, which is the state at 9420b86.

| | Result | Figures | Commit |
| --- | --- | --- | --- |
| M1 | Met by the roofline, in one series; the ratios to Dask and the first run are **missed** | 3.14 s (3.01 to 3.17); precise Dask 10.5 s, pipelined 6.26 s. First job 4.98 s. In turn with release 0.2: 3.06, 3.17, 3.12 against 4.34, 3.73, 3.95 s. On other machines 3.27 s, against a roofline of 2.96 s (2.53 s from its best runs) | 7d29ca1 |
| M2 | **Missed** | 3.58 s; Dask 44.1 and 35.7 s. One run | 7d29ca1 |
| M3 | **Missed** | 29.5, 25.8, 23.0 s after release 0.2's 26.3, 26.8 s on the same machines, not alternated. An earlier set of machines gave 18.5 against 23.0 s at 1daaa5a. Whether the lead was lost to the code or to the machines is not known | 72278a0 |
| M4 | Met for one job | 4.75x at 0.5 GB, and 4.97x and 5.06x over two jobs; 2.56x at 10 GB, one run | 23d556f |
| M5 | Met | [lazy-results.md](../decisions/lazy-results.md), [result-cache.md](../decisions/result-cache.md) | af6188e, c0cd854 |
| M6 | **Missed** against Dask | 4.50, 4.37, 4.51 s; pipelined Dask 6.03, 5.55, 5.70 s; shared memory 4.07, 4.02, 4.17 s | 23d556f |
| M7 | Met | 16.9, 13.0, 20.7, 45.5 and 64.1 s at capacities 9, 6, 3, 1 and 0.25 | 2dae3ad |
| B1 | **Missed** | 2.06x for all 23, and five below 1.2x. Ten further analyses: 1.50x, and 0.59x at worst | b2fb8bb |
| R1 | Met | 600 machines: 33.2 s, and 32.4 s with three failures. One host: a kill 1.11x to 1.12x, three pauses 1.24x to 1.28x | 72278a0 on 600 machines |
| R2 | Met on all five routes | At most 1.08x and 1.47x ([retry-checks.md](../decisions/retry-checks.md)) | |
| R4 | Bytes met; time **missed** at worst | 16 machines, 12 kills: 1.19x in the median and 1.40x at worst; bytes 1.04x and 1.25x. M1's tiles were not timed again | |
| R5 | Met | 35.8 s against 25.8 s, with power losses after 2, 8 and 15 s. One run | 72278a0 |
| T3 | **Missed** | 69 ms in one run, which is 27x an earlier series of frisky | 80beb2d |
| T4 | p50 met; **p99 regressed** | 0.26 to 0.30 and 3.6 to 4.8 ms, against 0.45 to 0.53 and 1.4 to 2.3 ms | |
| T5, T6 | Met only where launches fuse | 2,665,851 tasks/s on 594 machines, fused. Unfused: 0.6x release 0.1 on one host. 1,000 machines were not tried | 72278a0, f7f4edb |
| T7 on 600 machines | **Missed** | p50 129 ms, worst 283 ms | 72278a0 |
| T9 | Met where measured | At most 99.2% in 34 operations, on one and two hosts | |

My first runs on 600 machines took 82, 41 and 34 s. Both releases were up, and three one-core machines each ran two coordinators beside
two nodes. Two of those were busy for about twice as long as the others, and lost much time to their physical hosts. I stopped
the six nodes there. That happened during release 0.2's first job, which took 96 s with 7 recoveries and is not counted.

## Results at 9420b86

An asterisk marks a figure of release 0.2 from an earlier series, not from the same runs on the same machines. A dash means not
measured, or not applicable.

| | Target | Release 0.2 | Now | First run; worst later run | Best peer | Result |
| --- | --- | --- | --- | --- | --- | --- |
| M1 | 4.5x precise and 3x pipelined Dask, or 1.25x the roofline | 3.90 s | 4.37 s | 4.69; 5.14 s | Dask 9.34 and 6.86 s | **Missed**: 2.1x and 1.6x, and 1.46x a roofline from other machines. 12% slower than 0.2 there, and a tie in a second series |
| | First run within 1.3x | 1.21x | 1.07x | Worst client 1.25x | - | Met, for a client's first job |
| M2 | 15x pipelined Dask | 3.87 s | 3.19 s; 4.31 s on the machines with Dask | 3.01; 3.69 s | Dask 44.6 s, one run | **Missed**: 10.4x |
| M3 | 1.5x release 0.2, or 1.25x the roofline | 23.0 s | 18.5 s | 33.8; 19.2 s | - | **Missed**: 1.24x. The roofline was not measured |
| M4 | 2.7 times the data at 10 GB | 2.7 * | - | - | - | **Not measured** |
| | 5 at 0.5 GB | 4.97 | 5.66 | Worst 6.22 | - | **Missed** |
| M5 | All complete; built-in operations at 2x Dask, user functions at 1x | `ClusterMemoryError` | Ten of 11 analyses and all user functions complete | See the page | Dask with the same limit | **Missed** for dry spells and `digitize` (1.9x); one timed run of each user function |
| M6 | 2x pipelined Dask | 10.9 s * | 4.52 s | 5.29; 4.55 s | Dask 5.64 s | **Missed**: 1.25x |
| | 1.3x shared memory | 2.7x * | 1.07x | - | - | Met |
| M7 | Completes; 1.5x at 6 and 3, 6x at 0.25; as fast as Dask | Fails at 3 and below * | Array: 1.26x, 2.57x, 4.35x. xarray: 1.25x, 1.44x, 1.76x | One run each | Dask 23.6 s at 9, against 12.1 | **Missed** for the array version at 3; otherwise met |
| B1 | Geometric mean 3x; none below 1.2x | 2.0x for 23, without TLS * | 1.8x for 19 of 23; seven at or below 1.2x | Worst analysis 0.85x | Dask, frisky | **Missed**; four not measured |
| R1 | Keep: three of 600 machines fail | 1.04x * | 1.05x, in a launch of 52 s | One run | - | Met |
| | A kill; a join | 1.09x; 0.97x | 1.11x; 0.97x | Worst 1.11x; 0.97x | - | Met. **Three silent nodes of 16 regressed** from 1.27x to 1.75x |
| R2 | 1.25x and 1.5x | 1.02x; 1.15x | 1.05x; 1.29x | Worst 1.05x; 1.34x | - | Met for an assignment, with arrays and `apply_ufunc`. Replaced files, passes, `ro.map` and `xr.map_blocks` were **not timed** |
| R3 | Keep | 1.09x | 1.09x | Worst 1.09x | - | Met |
| R4 with M1's tiles | Reported only | - | 1.43x; 1.12x | Worst of ten: 1.65x; 1.52x | - | - |
| R4 | 1.35x the time and the bytes | 1.5x to 1.8x; 2x * | 1.26x; 1.03x | Worst of ten: 1.44x; 1.25x | - | Bytes met; time **missed** in the worst run |
| R5 | 1.5x, plus `failure_timeout` for each silent loss | 3.1x * | 1.50x | One run | - | Met |
| R6 | One stall of at most 15 s | Evictions, or repeated stalls | 2.5 to 4.3 s, loaded | One run of each case | - | Met |
| T1 | 20x precise and 10x pipelined | 1.34 s | 1.31 s | 1.53; 1.46 s | frisky 16.5 and 7.6 s | **Missed**: 13x and 5.9x |
| T2 | 3x and 2x | 1.37 s | 1.39 s | 1.52; 1.53 s | Dask 2.35 and 1.71 s | **Missed**: 1.7x and 1.2x |
| T3 | 40x | 0.109 s | 0.111 s | 0.152; 0.148 s | frisky 1.88 s | **Missed**: 17x |
| | With `commit_interval=0` | 0.211 s | 0.225 s | 0.232; 0.271 s | | 8.4x |
| T4 | Keep: p50; p99 | 0.71; 2.09 ms | 0.76; 2.13 ms | Worst 1.07; 3.17 ms | frisky 2.16; 3.08 ms | Met: 2.0x and level, in the same series |
| | Safe launches/s | 19,400 | 17,100 | Worst cluster 10,100 | - | Within 0.2's 14,000 to 24,000 on two of three clusters |
| T5 | Release 0.1's rate, 600 nodes on one host | 122,000/s | 148,000/s | Worst 142,000/s | - | **Not measured** beside 0.1, and probably missed: 0.2 had 0.61x its rate |
| | On 600 machines | 550,000/s | 492,000/s | One run each | - | 11% slower than 0.2 |
| T6 | Short launches as fast as in 0.1 (0.95 s with runahead, 0.48 s deferred, in an earlier series) | 1.20; 0.71 s | 1.36; 0.65 s | Worst 1.70; 0.67 s | - | **Missed** |
| | Deferred is faster on short launches and under misprediction | - | 2.1x and 2.6x | - | - | Met |
| T7 | Keep: p99 on one host | 11.1 ms | 12.2 ms | Worst 19.6 ms | frisky 411 ms | Met, within the noise |
| | On 600 machines | p50 76, p99 162 ms * | p50 118 and 206 ms | Worst 325 and 369 ms | - | **Missed**, on other machines |
| T8 | Keep: worst kill; silent | 101 ms; 4.16 s | 99 ms; 4.04 s | Worst of 24 and of 3 | - | Met |
| T9 | Always within `memory_limit` | 102% to 104% in three operations * | 78% to 87% in those; 31% with 220,000 tasks | One run each | - | Met where measured. The other 31 operations and nodes with transfer processes were **not measured** |

## Runs on one host

An otherwise idle virtual machine with 32 EPYC cores. 9fe0683 and the new commit alternated three times, each time on new clusters.
Semicolons separate the clusters.

### T1 to T4 and T7, at d19f203

The first figure of each cluster is its warm-up. The peers ran by themselves after one of the three series, not in turn with `reorder`.
The first and the third series of d19f203 waited 11 and 12 s in total for the physical host's CPUs, and the other four at most 1.3 s. That
probably explains the third cluster of T4 and T7.

| | 9fe0683 | d19f203 |
| --- | --- | --- |
| T1, s | 3.06, 1.36, 1.36, 1.37; 1.55, 1.34, 1.29, 1.33; 1.69, 1.34, 1.54, 1.34 | 1.60, 1.38, 1.38, 1.46; 1.53, 1.35, 1.29, 1.31; 1.48, 1.16, 1.12, 1.15 |
| T2, s | 1.66, 1.47, 1.36, 1.49; 1.63, 1.43, 1.37, 1.36; 1.43, 1.31, 1.34, 1.40 | 1.67, 1.43, 1.39, 1.53; 1.52, 1.39, 1.41, 1.35; 1.50, 1.50, 1.26, 1.34 |
| T3, ms | 147, 110, 109, 111; 136, 112, 105, 113; 124, 108, 102, 100 | 153, 122, 120, 128; 152, 104, 110, 104; 131, 93, 111, 148 |
| With `commit_interval=0` | 230, 220, 211, 217; 247, 218, 215, 210; 206, 198, 191, 191 | 252, 242, 248, 237; 232, 225, 223, 216; 204, 183, 200, 271 |
| Deferred | 103, 109, 97, 114; 115, 98, 98, 97; 104, 102, 109, 103 | 116, 115, 103, 106; 103, 103, 103, 97; 98, 96, 97, 119 |
| T4, p50 and p99 in ms | 0.71, 1.99; 0.74, 2.40; 0.71, 2.09 | 0.71, 1.84; 0.76, 2.13; 1.07, 3.17 |
| With `sync()` | 4.51, 5.93; 5.15, 7.32; 5.23, 6.98 | 4.60, 6.17; 5.43, 7.10; 7.46, 9.44 |
| Safe launches/s | 19,394; 18,399; 21,986 | 19,937; 17,063; 10,085 |
| T7, p50 and p99 in ms | 9.79, 13.55; 8.03, 11.13; 7.45, 9.62 | 9.66, 11.91; 9.04, 12.24; 14.49, 19.64 |

| Peer | Precise | Pipelined |
| --- | --- | --- |
| frisky, T1, s | 20.98, 17.63, 15.38 | 8.41, 8.26, 7.03 |
| Dask, T2, s | 3.89, 2.35, 2.54, 2.30 | 1.81, 1.73, 1.71, 1.63 |
| frisky, T3, s | 2.23, 2.01, 2.26, 2.12 | 1.67, 1.81, 1.98, 1.88 |

T1's higher ratio than in release 0.2 comes from a slower frisky in this series, not from a gain. A CPU regression of 15 to 25% in
T1 and T2 had been suspected on a loaded host. The wall times show none; CPU time was not isolated from the benchmark's verification.

### T5, T6, T8, M4 and R1 to R3, at 7c24e9c

The first series of 9fe0683 waited 84 s in total for the physical host's CPUs, and the first and third of 7c24e9c 16 and 8 s.
`fault_cost` did not alternate: 9fe0683 ran afterwards, on another machine of the same kind.

| | 9fe0683 | 7c24e9c |
| --- | --- | --- |
| T5, tasks/s | 61,277; 122,425; 123,751 | 141,972; 167,343; 148,414 |
| T6, short, blocking, s | 3.86; 1.75; 2.20 | 2.95; 1.99; 2.74 |
| Runahead | 1.41; 1.15; 1.20 | 1.70; 1.30; 1.36 |
| Deferred | 0.69; 0.75; 0.71 | 0.67; 0.53; 0.65 |
| T6, log-normal, runahead and deferred, s | 0.92, 0.94; 0.89, 0.90; 0.90, 0.92 | 0.90, 0.92; 0.89, 0.90; 0.90, 0.92 |
| T8, median and worst of 8 kills, ms | 89, 101; 85, 99; 77, 90 | 87, 99; 82, 94; 78, 96 |
| One pause, s | 3.72; 4.16; 3.68 | 3.65; 4.04; 3.68 |
| M4 at 0.5 GB | 4.69; 4.97; 5.68 | 5.16; 6.22; 5.66 |
| Its job, s | 0.95; 0.84; 0.86 | 0.92; 0.99; 0.99 |
| `kill` | 1.08; 1.10; 1.09 | 1.10; 1.11; 1.11 |
| `last-tile` | 1.01; 1.02; 1.02 | 1.04; 1.05; 1.05 |
| `five-tiles` | 1.13; 1.15; 1.18 | 1.30; 1.29; 1.28 |
| `three-pauses` | 1.26; 1.29; 1.27 | 1.75; 1.74; 1.76 |
| Its reused tiles | 548; 548; 561 | 312; 299; 301 |

A retry of the last tile now reuses 623 tiles instead of 639, which agrees with the [check of kept tiles](../decisions/retry-checks.md).

### B1, M7 and T9, at 7ab24c9

The page has the runs. B1 ran as five groups of analyses. Two groups reached my timeout of 205 s, and their results were lost.
Six peer series in the other three had an error; which ones was not recorded. The 13 analyses of those groups have a mean of 1.8x
in both releases. A second attempt at the other ten waited 123 s in total for the physical host's CPUs, and completed six in 180 s;
frisky with dask-array raised `TypeError` in two of them. Vorticity, EOFs, detrending and the matrix product remain unmeasured.

`job_recovery` on one host reached a timeout of 80 s
before its summary, so R4's only figures are those in [restricted-replay.md](../decisions/restricted-replay.md).

M6 and `host_transfers` are of c8ac533 ([bulk-transfer.md](../decisions/bulk-transfer.md)). M5 is from [lazy-results.md](../decisions/lazy-results.md) and
[recomputed-results.md](../decisions/recomputed-results.md).

## Runs on separate machines

| Machines and work | 9fe0683 | New | Commit |
| --- | --- | --- | --- |
| 16, M1, first and second job of three clients in turn, s | 6.17, 3.90; 4.73, 3.97; 3.93, 3.82 | 5.09, 4.07; 4.69, 5.14; 4.10, 4.37 | 1daaa5a |
| The same, M2, s | 3.82, 3.87, 3.92, 3.66 | 3.01, 3.19, 3.07, 3.69 | 1daaa5a |
| 16 others with nothing beside them, M1 in the same way, s | 6.79, 4.03; 4.42, 4.34; 4.78, 4.09 | 5.84, 3.95; 4.16, 4.11; 4.88, 5.09 | f75cf16 |
| The same, M2, first and second job, s | - | 4.19, 4.31; precise Dask 49.7, 54.8; pipelined 40.9, 44.6 | f75cf16 |
| 16 others, M1, first and later, s | 6.26, 3.76 | 4.66, 3.76, 4.26 | a2136a1 |
| 600, M3, not alternated, s | 35.2, 22.8, 23.1; 179 GB sent | 33.8, 19.2, 17.7; 163 GB | 1daaa5a |
| With power losses 2, 8 and 15 s into a client's first job | - | 27.6 s; 3 restricted replays; 196 GB | 1daaa5a |
| 600, T5, 20 s, tasks/s | 550,263 | 491,825 on 595 | 1daaa5a |
| 600, R1, undisturbed and with three failures 10 s apart, s | - | 51.7, 54.4 | f75cf16 |
| 600, T7, p50 and worst, ms | - | 206, 369; 118, 325 | 1daaa5a; f75cf16 |
| 200, the main job on 42.6 GB, not alternated, s | 32.1, 23.4, 22.5; 59 GB | 22.0, 17.5; 53 GB | b27e2cc |
| With kills 2, 8 and 15 s into a client's first job | - | 24.4 s; 311 tasks repeated | b27e2cc |
| 200, T5, 10 s, tasks/s | 805,094 | 612,535 on 195 | b27e2cc |

Beside the first row, precise Dask took 17.9, 9.34; 10.4, 9.16; 8.10, 10.24 s, and pipelined Dask 7.16, 6.31; 7.76, 6.86; 5.80, 7.46 s.
Beside a2136a1 they took 9.7 and 6.8 s. 1,000 machines were not tried.

## Release 0.2

This is the performance page of commit 9fe0683. "Now" means that commit, and the targets are those of that release.

Commands follow `python -m benchmarks.`, and each verifies its results. Unless a figure says otherwise, it is from an
otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, Linux, Python 3.11 and NumPy 2.4. *Loaded* marks the same kind
of machine while other work kept its load average between 14 and 100.

Comparisons run 4 nodes on 16 cores, in turn with Dask 2027.1 and frisky 0.7.2 on the same cores. `reorder` has its
defaults (precise mode, two copies, authentication), and the clock stops after its final commit. The peers keep one
copy. A *precise* peer waits after every step, and a *pipelined* peer waits once.
[benchmarks/README.md](../../benchmarks/README.md) has the details. Ray was not measured.

### Targets

The *main job* reads a Zarr archive, rechunks it, subtracts a climatology, solves a regression, smooths, looks up stations,
runs an uneven user function and writes Zarr. It recovers from two task errors. The *baseline* is commit `924ed66`, and
release 0.1 is `7cd7d75`, whose figures for M4, M5, B1, R1 to R3, the partition and T9 are from separate series.
A dash means not measured, or not applicable.

| | Work and command | Target | Baseline | Release 0.1 | Now | First run; worst later run | Best peer | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| M1 | Main job, 4 GB in 128 tiles, 16 machines | 3x precise and 2.5x pipelined Dask | 23.7 s | 15.3 s | 3.60 s | 6.74; 3.83 s | Dask 10.5 and 9.2 s | **Missed**, narrowly: 2.9x and 2.6x. The first run takes 1.9x, not 1.5x |
| M2 | The same in 2,392 tiles | 10x both | - | - | 7.3 s, one run | - | Dask 55.6 and 47.5 s | **Missed**: 7.6x and 6.5x |
| M3 | Main job, 128 GB, 600 machines | 2.5x release 0.1 | - | 50.3 s, on other machines | 18.6 s | 30.4; 18.6 s | - | 2.7x, but not on the same machines |
| M4 | Peak memory over data, 10 GB: `main_job_memory --cores 32 --shape 240 2281 4552` | 3.5x | - | 6x | 2.7x, two runs | 2.74x, the worse of two first runs | - | Met |
| | 0.5 GB: `main_job_memory` | 5x | - | 9x to 11x | 4.4x | 4.8x, the worst of three first runs | - | Met; a client's second job takes 5.0x to 5.2x |
| M5 | [Archive of 4x memory plus disk](#archives-larger-than-the-cluster-m5), loaded | As fast as Dask | - | `ClusterMemoryError` | 1.1x to 56x Dask | See the section | Dask | Met by the medians |
| B1 | [23 xarray analyses](#xarray-analyses-b1) | Geometric mean 3x | - | 1.1x, in other versions of the analyses | 2.0x large, 2.5x small | See the section | Dask, frisky | **Missed** |
| | | None below 1.2x | - | Worst 0.17x | 5 below; worst 1.06x | | | **Missed** |
| R1 | Three of 600 machines fail in a long launch | 1.5x | - | 4.4x, in a launch of 32 s | 1.04x | One run | - | Met |
| | One of 16 nodes is killed: `fault_cost`, loaded | 1.3x | - | 2.75x, in a chain of launches | 1.09x | 1.09x; 1.09x | - | Met |
| | A node joins | 1.05x | - | 1.83x | 0.98x | 0.98x; 0.98x | - | Met |
| R2 | The last tile fails and is retried: `fault_cost`, loaded | 1.25x | - | 1.86x | 1.02x to 1.03x | 1.02x; 1.03x | - | Met |
| | Five tiles, one by one | 1.5x | - | 5.3x | 1.17x to 1.21x | 1.21x; 1.32x in another series | - | Met |
| R3 | One of 16 nodes at a quarter of the speed: `fault_cost`, loaded | 1.35x | - | 3.85x | 1.07x to 1.09x | 1.07x; 1.09x | - | Met |
| T1 | Main job, 1 GB in 2,392 tiles: `main_job T1` | 20x precise, 10x pipelined | 1.49 s | 1.37 s | 1.36 s | 1.54; 1.43 s | frisky 13.8 and 7.1 s | **Missed**: 10.4x and 5.4x |
| T2 | The same in 32 tiles: `main_job T2` | 3x, 2x; at most 2x the roofline of 0.44 s | 1.52 s | 1.35 s | 1.37 s | 1.47; 1.47 s | Dask 2.43 and 1.79 s | **Missed**: 1.8x and 1.3x; 3.1x the roofline |
| T3 | 20 steps on 4,096 tiles of 32x32: `task_throughput` | 30x | 0.120 s | 0.106 s | 0.110 s | 0.153; 0.126 s | frisky 1.96 s | **Missed**: 16x |
| | With `commit_interval=0` | - | 0.199 s | 0.191 s | 0.207 s | 0.214; 0.243 s | | 8.4x |
| T4 | Fallible launch of 16 tiles, p50: `small_launches` | 2x | 1.17 ms | 1.23 ms | 0.69 ms | Worst 0.77 ms | frisky 1.65 ms | Met: 2.0x to 2.3x |
| | p99 | Ahead | 6.3 ms | 5.2 ms | 2.2 ms | Worst 2.4 ms | frisky 2.3 ms | Met, narrowly: 1.02x to 1.17x |
| | Safe launches/s | 20,000 | 9,800 | 11,500 | 22,500 | Worst 16,300 | - | **Not reliably met**: a second machine gave 16,400, and 13,600 at worst |
| T5 | Committed tasks/s on 600 and 1,000 machines | No loss on 600; no less on 1,000 | - | 616,000; 446,000 | 430,000; - | One run of 60 s | - | **Missed** |
| T6 | [Precise over deferred time](#cost-of-precision-t6), uneven tasks | Equal | - | 0.98 | 0.99 | Worst 0.99 | - | Met |
| | Deferred mode, 400 short launches | No slower | - | 0.48 s | 0.77 s | 0.63; 0.84 s | - | **Missed**: 1.6x the time |
| T7 | 10,000 tasks fail, p99 to the next commit: `fault_latency` | A tenth of the peer's | 16.3 ms | 11.9 ms | 11.2 ms | Worst 13.6 ms | frisky 338 ms, the worst of 9 | Met: 23x |
| | On 600 machines | 250 ms | - | 695 ms, with two power losses | 162 ms | Worst of 123: 184 ms | - | Met, without a failure |
| T8 | Worst stall, one of 8 nodes killed: `node_loss --kills 25 --pauses 2` | 0.15 s | - | 0.125 s | 0.114 s | Worst of 75 | - | Met |
| | The node is silent | 4.1 s | - | 4.14 s | 4.09 s | Worst of 6 | - | Met |
| | One-way partition: `node_loss --partitions 10`, loaded | One stall | - | 16 s at every rejoin | 13.2 s, once | Worst of 54: 13.7 s | - | Met in 53; one was split into 8.1 and 5.5 s |
| T9 | Peak over `memory_limit`, 220,000 tasks in flight: `memory --cores 4` | 100% | - | - | 93% | One run | - | Met |
| | 34 built-in operations: `operation_memory`, loaded | 100% | - | Up to 13x | Up to 99% with 66 MB tiles | `reshape`, `normal` and `topk` reached 102% to 104% once each | - | **Missed** in those three runs |

T1 to T4 and T7 are medians over three clusters, with three timed runs on each, in turn with release 0.1. The ratios to a peer
come from three further clusters that alternated with the peer, with one to three timed runs on each. While frisky's idle
processes share its cores, `reorder` takes about 15% longer on T3 and T4, and up to 30% longer on T7. The baseline ran on a second, slower
machine of the same kind, with one or two timed runs on each of three clusters. In turn with it, this version took 1.43 s on T1,
1.50 s on T2, 0.118 s on T3, 0.75 ms on T4 (p99 2.9 ms) and 15.1 ms on T7. Both machines had touched their memory before: on
a new virtual machine, T1's first run can take 3.5 s.

T1, T2, T3 and T7 are within the noise of release 0.1. On T3, the first run and deferred mode (0.103 s) take about 15% longer,
and `commit_interval=0` takes 8% longer. T4's latency needs a
[loop that repeats its launches](../../docs/internals/runahead.md#tight-loops); with `runahead=False` the p50 is 1.5 ms.
[The journal](missed-targets.md) has the bottleneck and the next step for each miss.

### Where a peer wins

- **A commit after every small launch.** A launch and `sync()` take 4.8 ms at p50, three times frisky's launch, because a
  commit waits for the second copy.
- **A few steps of a cumulative sum over a file** run at 0.45x the best peer (loaded). The scan stores its whole result.
- **Large results and uneven items of [`ro.map`](#romap)**, against Dask.
- **Writes to S3**, and small appends: see [Files](#files).
- **Some [library calls](#libraries):** xrft on the large input, and several first and worst runs.
- **Memory.** The peers store one copy. `reorder` stores two, and keeps the previous version until a launch commits.

### xarray analyses (B1)

`xarray_analyses`: from compressed files to a result, on 3 nodes of 2 executors that count as separate hosts. The peer is the
fastest of Dask with flox, frisky, and frisky with dask-array, on the same 6 cores. Five such series shared the machine's memory
bandwidth. Times are milliseconds for a variable of 379 MB, from three runs after the first. An asterisk marks a series that
stopped after one timed run, before its results were verified.

| Analysis | Median | First | Worst | Best peer | Ratio |
| --- | --- | --- | --- | --- | --- |
| `compute_regional_means` | 431 | 439 | 445 | 455 | 1.06 |
| `compute_quadratic_mean` | 674 | 1,324 | 717 | 738 | 1.09 |
| `compute_eulerian_mean` | 862 | 1,010 | 875 | 947 | 1.10 |
| `run_small_queries` * | 439 | 592 | 439 | 500 | 1.14 |
| `select_derived` | 94 | 1,077 | 117 | 109 | 1.16 |
| `write_rechunked` | 1,177 | 2,450 | 1,248 | 1,466 | 1.25 |
| `average_variables` * | 762 | 1,430 | 762 | 1,014 | 1.33 |
| `average_files` * | 1,366 | 2,214 | 1,366 | 1,861 | 1.36 |
| `select_stations` | 202 | 339 | 234 | 312 | 1.54 |
| `apply_stencil_with_slow_node` | 1,058 | 2,612 | 1,072 | 1,647 | 1.56 |
| `reduce_derived` | 536 | 2,604 | 668 | 852 | 1.59 |
| `reduce_beyond_memory` * | 1,449 | 3,059 | 1,449 | 2,402 | 1.66 |
| `apply_stencil` * | 472 | 888 | 472 | 825 | 1.75 |
| `regrid_field` | 306 | 358 | 328 | 557 | 1.82 |
| `compute_vorticity` | 589 | 1,005 | 605 | 1,094 | 1.86 |
| `write_netcdf` | 352 | 2,618 | 473 | 681 | 1.93 |
| `compute_eofs` | 1,557 | 1,853 | 1,671 | 3,909 | 2.51 |
| `compute_hourly_climatology` * | 271 | 378 | 271 | 709 | 2.62 |
| `detrend_series` * | 564 | 991 | 564 | 2,104 | 3.73 |
| `compute_quantiles` | 423 | 530 | 442 | 1,947 | 4.60 |
| `multiply_matrices` | 651 | 1,746 | 878 | 3,404 | 5.23 |
| `compute_rolling_percentile` | 428 | 601 | 463 | 3,132 | 7.32 |
| `compute_anomaly_mean` | 423 | 424 | 467 | 4,743 | 11.21 |

With variables of 12 MB the worst ratio is 1.36 (half of these runs were loaded). Ten further analyses, for which nothing was
tuned, have a geometric mean of 1.8x at the large size and 2.5x at the small one (loaded).

### Archives larger than the cluster (M5)

`large_archive --cores 2 --nodes 2`: a Blosc archive of 4.8 GB in `/dev/shm`, on two nodes of 512 MiB. Dask has two workers
without a memory limit. Times are median seconds of three runs without a warm-up, with `reorder`'s worst run and Dask's best in
parentheses. The machine was loaded, and single runs vary by up to a factor of two.

| Analysis | 66 MB tiles | Dask | Ratio | 1 MB tiles | Dask | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Derived selection | 0.28 (0.57) | 0.43 (0.25) | 1.5 | 0.08 (0.18) | 1.19 (0.47) | 14.1 |
| Derived station series | 0.13 (0.21) | 7.07 (6.20) | 55.6 | 0.10 (0.15) | 3.21 (1.93) | 32.6 |
| Derived mean | 7.87 (8.91) | 22.9 (17.7) | 2.9 | 4.63 (5.82) | 55.8 (47.4) | 12.1 |
| Variance of the anomalies | 12.2 (12.6) | 31.5 (29.1) | 2.6 | 7.42 (8.26) | 75.7 (70.0) | 10.2 |
| Patched cell, and a minimum | 3.95 (4.72) | 7.22 (6.87) | 1.8 | 2.97 (3.35) | 57.4 (55.7) | 19.3 |
| Per-cell fit that fails and is retried | 24.8 (30.5) | 44.0 (41.9) | 1.8 | 23.7 (27.5) | 100.3 (81.3) | 4.2 |
| Convert and write | 34.5 (36.5) | 37.4 (35.9) | 1.1 | 35.0 (41.5) | 63.2 (57.7) | 1.8 |
| Rechunk and write | 52.3 (86.9) | 93.4 (59.5) | 1.8 | 52.9 (59.3) | 102.2 (97.1) | 1.9 |
| Append | 0.66 (0.74) | 1.15 (0.81) | 1.7 | 0.32 (0.79) | 2.75 (1.57) | 8.6 |

An expression over a file is evaluated at each use. Reducing one of 531 MB takes 0.37 s once and 1.76 s eight times, or 0.58 s
with `persist()` (loaded).

### Files

`object_store --cores 8 --rounds 5` runs the main job on 250 MB from and to a local S3 server (moto) that adds 50 ms per request.
It takes 4.28 s (3.87 to 5.00; first run 9.21), against 4.52 s for precise and 3.92 s for pipelined Dask. The ranges overlap.

`file_features --cores 8` gives these seconds, as `reorder` / Dask, after a warm-up. Dask wins where they are bold. Other
benchmarks used other cores during both commands.

| Feature | 2 MB, median of 3 | 187 MB, one run |
| --- | --- | --- |
| Directory, array, read | 0.016 / 0.092 | 0.13 / 0.24 |
| Directory, array, write | 0.032 / 0.090 | 0.18 / 0.60 |
| Directory, xarray, read | 0.024 / 0.089 | 0.12 / 0.25 |
| Directory, xarray, write | 0.074 / 0.134 | 0.51 / 0.59 |
| Directory, xarray, append | **0.149 / 0.132** | 0.52 / 0.64 |
| Directory, xarray, rechunk | 0.094 / 0.144 | 0.56 / 0.95 |
| S3, array, read | 0.33 / 0.35 | 0.59 / 1.19 |
| S3, array, write | **1.09 / 0.60** | **2.10 / 2.01** |
| S3, xarray, read | 0.63 / 0.93 | 0.92 / 1.82 |
| S3, xarray, write | 1.64 / 3.40 | 2.66 / 4.93 |
| S3, xarray, append | 2.08 / 2.73 | 3.04 / 4.23 |
| Icechunk, array, read | 0.023 / 0.069 | 0.15 / 0.23 |
| Icechunk, array, write | 0.058 / 0.116 | 0.20 / 0.77 |
| Icechunk, xarray, read | 0.047 / 0.075 | 0.16 / 0.24 |
| Icechunk, xarray, write | 0.105 / 0.159 | 0.58 / 0.75 |
| Icechunk, xarray, append | 0.129 / 0.187 | 0.56 / 0.75 |
| NetCDF, read | 0.034 / 0.083 | 0.12 / 0.24 |
| NetCDF, `open_mfdataset` (Dask without `parallel=True`) | 0.129 / 0.321 | 0.52 / 1.42 |
| NetCDF, write | 0.056 / 0.182 | 0.18 / 0.55 |
| NetCDF, write with zlib | 0.045 / 0.198 | 0.58 / 4.24 |

### Cost of precision (T6)

`precision_cost --repeats 1`, on three clusters: dependent launches of 128 tasks on 32 nodes and 32 cores. Times are median
seconds, with the worst in parentheses.

| Work | Blocking | Safe launches alone | Runahead (default) | Deferred |
| --- | --- | --- | --- | --- |
| 40 launches that sleep 4 ms, log-normal with sigma 1 | 2.31 (2.33) | 2.31 (2.31) | 0.90 (0.90) | 0.91 (0.91) |
| The same, with every prediction wrong | 2.30 (2.31) | 2.31 (2.31) | 2.35 (2.36) | 0.91 (0.92) |
| 400 launches that do not sleep | 2.11 (2.73) | 2.28 (2.53) | 1.16 (1.33) | See [Targets](#targets) |

Short launches on this many nodes are slower than in release 0.1 in every mode: it takes 1.51 s blocking and 0.95 s with runahead.

### Failures and slow nodes

`fault_cost` runs 640 sleeping tiles of 0.25 s on 16 nodes. These are its further scenarios, as multiples of an
undisturbed run (loaded).

| Event | First run | Worst of 3 |
| --- | --- | --- |
| A node is killed in a chain of five launches | 1.05 | 1.05 |
| Three nodes restart | 1.10 | 1.10 |
| Three nodes go silent | 1.26 | 1.27 |
| 32 bad tiles, with `find_failures` | 1.09 | 1.10 |
| One node is drained halfway (`--tiles 2560`) | 1.02 | One run |
| 8 nodes are drained halfway, where 1.25 is ideal | 1.26 | One run |

- With only 8 tiles of 1 s per node, a kill costs 1.28 and a slow node 1.47 (8 nodes, loaded, one run each).
- Fast tasks are [not reused](../../docs/internals/reuse.md), so a loss repeats the work since the last commit. While 1 GB was rewritten every
  0.2 s on 4 nodes, four kills stalled it for 5.0 to 14.8 s (loaded).
- With TLS on 4 cores, `node_loss --kills 100 --pauses 30` stalls for at most 1.5 s after a kill and 4.6 s after a pause
  (loaded).

### Libraries

`library_calls --rounds 3`: one call of each [library](../../docs/guide/libraries.md), with 3 nodes on 6 cores (loaded). Times are median
seconds, with the first and the worst later run in parentheses.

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

### `ro.map`

`item_map`: median seconds and range of three rounds on one cluster.

| Items | `reorder` | Dask |
| --- | --- | --- |
| 16 | 0.008 (0.007 to 0.011) | 0.032 (0.029 to 0.035) |
| 10,000 | 0.43 (0.39 to 0.67) | 10.5 (9.7 to 10.9) |
| 256 log-normal sleeps | 2.26 (1.64 to 2.54) | 1.96 (1.68 to 2.52) |
| 64 results of 4 MB | 0.52 (0.49 to 0.69) | 0.27 (0.23 to 0.27) |

### Start-up and transport

`startup --nodes 4 600 --idle-seconds 2`, with one executor per node, one run. CPU is a share of one core.

| Nodes | Start, s | Close, s | Memory (PSS) of a node and its executor | Idle CPU per node | Idle CPU of the leader |
| --- | --- | --- | --- | --- | --- |
| 4 | 1.5 | 0.04 | 25 MiB | 0.14% | 1.6% |
| 600 | 4.5 | 1.4 | 19 MiB | 0.11% | 21% |

`transport`, between two processes of one host, one run:

| | Round trip | Messages/s | Bulk data | Handshake |
| --- | --- | --- | --- | --- |
| Without TLS | 0.20 ms | 810,000 | 1,936 MiB/s | 0.7 ms |
| TLS, with P-384 | 0.27 ms | 859,000 | 524 MiB/s | 10.6 ms |

### Separate machines

The machines were virtual and shared their hosts, and their processors differed by up to a factor of 2. All traffic used TLS
over a tunnelled network with a round trip of 2 ms or more, which runs on the machines' own cores.

**16 machines of 4 cores:** `machines run M1 --rounds 4`, in turn with Dask. The earlier releases ran afterwards on the same
machines, three times each. Of the 3.6 s, the shuffle takes 1.1 s, computing 0.9 s and the final copy 1.6 s. The job copies
4.01 GB, which is its final live data, and sends 4.6 GB in all after compression. On another set of machines the ratios were 3.4x and 2.3x.
M2 is from a third set, and from before the backups were spread over 8 nodes.

**600 machines of one core**, with one-core coordinators and a client of 4 cores. Release 0.1's figures for R1, T5 and T7 are
from other machines. For R1 and T7, 11 machines whose links had failed were stopped first.

- R1, `machines long-launch`: 100.5 s with two power losses and a pause, 25 s apart, against 96.8 s undisturbed on other
  machines. 629 of 223,060 tasks ran again.
- T5, `sustained_throughput`: launches of 4,800 tasks took 2.4 ms at p50 and 63 ms at p99.
- T7, `fault_storm --duration 30`: p50 was 76 ms. With 302,400 tasks in flight and younger errors arriving first, each of 37
  cycles raised the one right error. The two cycles in which a machine lost power took 1.4 and 1.7 s, of which 0.5 s is a sleep.
- M3, `machines run M3 --rounds 2`: the job copies 128 GB, where release 0.1 copies 397 GB. Of the 18.6 s, the shuffle takes
  9 s and the final copy 5.6 s. The same work per node takes 9.3 and 10.2 s on 16 such machines (`--shape 240 1333 2664`),
  so weak scaling is 52%, against a target of 50%.

### Extrapolation to 30 TB

**This is an estimate on paper, not a measurement.** It takes the main job on 470,000 tiles of 64 MB and 600 nodes of 16
cores, so 50 GB per node, and assumes that each cost grows linearly.

| Resource | Basis | Estimate |
| --- | --- | --- |
| Memory | M4: 2.7 times the data | 135 GB per node; with less, blocks spill to disk |
| The node's event loop | M1: about 5 s of one core per GB that a node both sends and receives. Each byte moves three times: a shuffle of two steps, and the final copy | 750 s |
| Storage | 30 TB read and 30 TB written, before compression | 600 s at 100 GB/s in total |
| Network | The same three moves, compressed to 0.57 | 70 s at 10 Gbit/s |
| Computing | M1: 14 core-seconds per GB | 45 s |
| Scheduling | 10 tasks per tile, at T5's rate | 11 s |

The job would take 15 to 25 minutes. Memory runs out first on nodes with less than 135 GB. Otherwise the limit is the one
process per node that encrypts and copies all of its traffic, so start several nodes on a large host.

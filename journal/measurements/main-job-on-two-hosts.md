# The main job on two hosts: roofline and remaining distance

M6 asks for twice the speed of pipelined Dask, or at most 1.2 times the roofline. **It is missed:** 4.3 to 4.6 s, which is 1.2 times Dask's
speed and 1.7 times the roofline. Release 0.4 only tied with Dask.

All figures are for 4 GB in 128 tiles, on virtual machines of 32 EPYC cores that ran nothing else. Each round started a new cluster for each
variant in turn, and its first job is not counted. A script called the functions of `two_hosts` and `roofline`, so that all variants shared one archive.

## Roofline

`python -m benchmarks.roofline` does the necessary work without a runtime, and verifies the result: **2.51 to 2.62 s** in six runs. It stores no
intermediate after the stencil, makes one backup, writes no checksums, and has its memory faulted in. It is a measured program, so a better one
may exist. Twice Dask's speed would be 2.65 s, which is the roofline itself.

| Step | CPU-s per GB | Passes over memory | CPU-s | The job's wall time times 32 |
| --- | --- | --- | --- | --- |
| Read, and shuffle with encryption | 1.4 | 2 | 5.6 | 18 |
| Climatology and regression | 2.1 | 2 | 8.3 | 29 |
| Stencil | 4.2 | 11 | 16.6 | 23 |
| Filter four times, and global mean | 4.5 | 17 | 17.9 | 37 |
| Digest and store; encode and write; backup | 0.7; 1.6; 2.4 | 3; 4; 2 | 18.4 | 29 |
| Total | 16.8 | 41 | 67 | 136, of which 115 are CPU time |

Passes, or GB of traffic per GB, are counted from the code and not measured. The job's steps overlap and include backups, so its column is approximate.

## Changes

Each row adds to the previous one. The first round had the worst times, and 98 s in which the virtual cores waited for their host.

| Change | Seconds, by round | CPU-s, user and system | New processes per job |
| --- | --- | --- | --- |
| None (3697df4d) | 6.15, 5.98; 5.32, 5.29; 5.23, 5.15 | 134 to 140 | 32 to 36 |
| [No second copy of a private tile](../decisions/private-tiles.md) | 5.62, 5.41; 5.12, 4.99 | 132 to 135 | 32 to 34 |
| Large tiles are mapped copy-on-write | 4.99, 5.19; 4.74, 4.60 | 120 to 123 | 32 |
| [An error keeps the executors](../bugs/error-replaces-all-executors.md) | 4.47, 4.58; 4.51, 4.31; 4.37, 4.27 | 113 to 118 | 0 to 16 |
| Pipelined Dask, not compressed or encrypted | 5.34, 5.93; 5.33, 6.13; 5.35, 5.24 | 82 to 86 | |

The filter step fell from 1.72 to 1.16 s. The results of the last two rows were verified.

A second machine was noisy: its cores waited 143 to 443 s per round. The results of each row were verified.

| | Arrays | xarray |
| --- | --- | --- |
| Release 0.4 | 6.10, 6.00; 6.09, 6.28; 6.62, 6.29 | 7.13; 6.62; 5.58 |
| d85f6a89, with these changes | 5.16, 5.44; 4.54, 4.62; 5.44, 5.02 | 6.24; 5.38; 5.40 |
| Pipelined Dask (only the compressed run was verified here) | 5.68; 5.74; 6.79 | |
| The same with compressed output | 5.36; 5.85; 6.79 | |

## Remaining gaps, largest first

Shares are of 4,359 `py-spy` samples of both nodes' processes at d85f6a89. The job's two functions have 23%.

| Gap | Share | What would close it |
| --- | --- | --- |
| Idle cores: the start, `solve` and the ends of steps | 15% of the cores' time | Overlapping steps. The filter's imbalance is not the cause: its cores are busy |
| Executors that poll or wait for a task | 10% | Fewer small tasks: the climatology has 13 stages |
| The regression's full-size temporaries: `isfinite`, `where`, a cast, BLAS's packing | 9% | Evaluating operands and contraction strip by strip. Strips of the contraction alone [gained little](main-job-on-32-cores.md) |
| Five copies of results, with their hashes | 8% | A NumPy allocator that places a result in its block, which needs native code and must survive a retained result. Or chains for functions that are not provably stateless |
| Transfers; the roofline has one backup, and the job three | 8% | Fewer commits before errors |
| Assembly of the shuffle and of halos | 4% | |
| The subtraction's separate hash | 2% | Hashing each strip |
| A mispredicted stencil replaces up to all executors; in the xarray version always 32 | About 0.3 s, if it costs what the error's did | Not predicting such a function past a launch that may fail. The xarray case was not traced |

[passes-of-the-main-job.md](passes-of-the-main-job.md) has what was built later. On six cores of a loaded machine, `perf` gave the kernel 20% after the changes, of which 5% allocate and zero pages.

## Wrong guesses

- Tiles did not need a new layout here: each block of this job is one contiguous tile. Smaller tiles are strided, and now take one copy instead of two.
- The first roofline was slower than the job. It used Python's `ssl` sockets, `np.where` and strips of short rows.

## After fewer passes

`two_hosts --cores 32 --rounds 2` on an idle machine, the commits in turn, three times each. 49ff846a took 4.43 to 4.83 s (median 4.69), and 23564dd0
3.88 to 4.60 s (4.15), beside 5.04 to 5.96 s (5.25) for pipelined Dask: 1.27 times as fast, and 1.6 times the roofline. The whole gain is in the climatology and the
regression, which fell from 1.1 to 0.7 s. The stencil (0.76 s) and the filter (1.2 s) did not change, and are mostly the job's own functions.

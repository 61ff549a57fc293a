# The write and the last commit of the main job

## Problem

On two hosts of 16 cores, the write and its commit took 1.1 s of 5.9 s with arrays, 1.4 s with xarray, and 2.1 to 2.6 s on S3.
Samples of the machine's utilization every 0.1 s showed idle cores before each commit and each publication. A profile showed three
passes over the written data that nothing needs.

## Each change by itself

On a loaded host, so these are CPU times. The input is 0.6 to 1 GB of anomalies in chunks of 1000 x 126 x 126, written to `/dev/shm`.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The checksum is a buffer of its own, and the search for a chunk of fill values ends at the first other value | `to_zarr` on a cluster, CPU-s/GB, median (range) of 7 | 1.70 (1.53 to 2.08) | 1.48 (1.40 to 1.64) |
| A built-in writer reads its node's blocks in place | The same | 1.48 (1.40 to 1.64) | 1.29 (1.20 to 1.67) |
| The timestamps of a listing are parsed by the standard library | Listing of 1,000 objects, CPU-s, 3 runs | 0.18 to 0.21 | 0.04 to 0.05 |

A task with effects copied its input and then checked the epoch, because another node's lease can end at any time. Blocks of its own
node stay pinned until the executor has stopped. A user's function, and any task with an input in another node's arena, still gets a copy.

**Early copies.** Once a commit is awaited, the backups copy the retired arrays that no launch in the window overwrites or drops. A
write requests its commit before it waits for older launches and stages its metadata. The cut still names every version, so a failed
early copy is only repeated. Early copies need the memory for all copies beside the running launches. In the array job, the wait from
the start of the first write's tasks to its commit fell from 0.42 to 0.44 s to 0.20 to 0.21 s, and the global mean before it grew by 0.13 s.

## Together

An otherwise idle machine of 32 virtual EPYC cores, 4 GB, one cluster per row and commit, the two commits in turn. The figures are each
run after two warm-up runs, so there are few of them. They precede the reads in place. Outputs were not verified, and Dask was not run.

| Layout | Version | Write before, s | After | Job before, s | After |
| --- | --- | --- | --- | --- | --- |
| M6 | Arrays | 1.11, 1.03 | 0.85, 0.83 | 5.90, 5.86 | 5.31, 5.67 |
| M6 | xarray | 1.41 | 1.10 | 6.01 | 5.72 |
| ERA5, files | Arrays | 1.08, 1.06 | 0.88, 0.86 | 6.18, 5.82 | 5.65, 5.43 |
| ERA5, files | xarray | 1.40 | 1.14 | 5.76 | 5.37 |
| ERA5, MinIO | Arrays | 2.10, 2.06 | 1.87, 1.89 | 8.37, 7.48 | 6.79, 7.07 |
| ERA5, MinIO | xarray | 2.55 | 2.23 | 7.57 | 7.04 |

The write gains 0.2 to 0.3 s, which is 3% to 5% of the job. Larger differences of the whole job are noise in other steps.

## What failed or was not built

| Idea | Why not |
| --- | --- |
| Another Blosc level or block size | Seven settings on seven kinds of data: from 30% faster to 74% slower, and mostly larger. LZ4 and the shuffle are now 45% of the write |
| Fill only the margins of a chunk at the array's edge | Tried. No gain beyond the noise |
| Let the kernel declare that it accepts views | Tried, without effect: the inputs are read before the kernel is loaded. They are read-only anyway |
| Remove the xarray version's extra replica | It is the job's variable `window_means`, which is alive during the write, so P4 covers it. As an expression it would keep an operand of the same size alive |
| Publish without a commit | A failed replay could then name a launch before a write that is already visible, against P2 |
| Count the written file as the second copy | Removing that file would then decide whether a committed array survives a node |

## What remains

- A publication on MinIO leaves the cores idle for 0.3 to 0.4 s. The client confirms and completes each of 72 uploads through botocore.
- A GET costs 2.5 to 3 ms of CPU in botocore and aiohttp on the loaded host, with a flat profile.
- The first 0.3 s of each job use less than half of the cores. I have not found out why.
- The reading and the shuffle are unchanged. Their largest avoidable item is the hash of both stages' outputs, 8% of that step.

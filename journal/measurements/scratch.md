# The main job through scratch

`benchmarks.beyond_memory --cores 4 --scratch DIR`: 4.15 GB in ERA5's layout, 72 tiles of 64 MB, two hosts without disks.

## The second design on an idle machine

Three verified runs on 32 EPYC cores, with the six settings side by side on four cores each. The first run of each was its slowest.

| Memory | Scratch | System | Seconds | CPU-s/GB | Read | Written |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5 | `/dev/shm` | Arrays | 38.0, 31.0, 31.1 | 26 | 5.1 | 2.7 |
| 0.5 | `/dev/shm` | xarray | 37.5, 33.1, 33.7 | 25 | 4.6 | 2.0 |
| 0.5 | `/dev/shm` | Dask, `p2p-compressed` | Over 70, three times | | | |
| 0.25 | `/dev/shm` | Arrays | 59.4, 53.0, 48.7 | 27 | 5.1 | 2.7 |
| 0.25 | `/dev/shm` | xarray | 58.1, 48.8, 48.0 | 26 | 4.6 | 2.0 |
| 0.5 | Disk | Arrays | 39.6, 34.3, 33.3 | 27 | 4.9 | 2.6 |

The limit of 10 on the bytes is met. It owes much to the land mask: values that do not compress would give about 12 for the arrays. Dask took 52 to 62 s in
[earlier runs](main-job-under-memory-limits.md), and why it did not finish now was not examined. Against those, the ratios are 1.7 and 1.6, so the
target of 2 does not count as met. At memory 0.25 the xarray version has not become faster.

## Each change of the second design

The array version on 2.08 GB in tiles of 32 MB, memory 0.5, scratch in `/dev/shm`. Single runs on a machine with a load of 15 to 30, each with
the changes above it. The probe of these runs ended the lookahead, so the filters took two passes in the first three rows, which the
times include and the byte counts do not. Both exclude the station series, which read the array once more when they are gathered.

| Change | Seconds | CPU-s | Cores busy | Read | Written |
| --- | --- | --- | --- | --- | --- |
| None | 22.9 | 60 | 65% | 8.5 | 3.8 |
| Compressed pages, and reads that are planned once per shape of object | 19.7 | 51 | 65% | 5.7 | 2.7 |
| Slots for writers, and free arena pages admit tasks | 15.6 | 50 | 80% | 5.7 | 2.7 |
| [Reductions share a pass](../decisions/shared-scans.md) | 14.9 | 47 | 79% | 4.4 | 2.7 |

Idle executors had waited for memory. Arena pages that the shuffle had touched never counted as free again, so each node ran one task of the
stencil, the global mean and the writer at a time. The global mean also had three tasks for four executors.

### Memory

The sampled peak of a node at memory 0.25 was 2.0 times its limit in the filters, and 1.5 in the stencil. A chain allocated the results of all four
functions before it ran the first, and so held eight tiles where the node had reserved five. The processes of the writers were not counted
either. With both fixed, and with tiles of 64 MB, the peak is 0.94 at memory 0.5.

At 0.25 it is 1.3 in the filters, 1.08 in the stencil, and below 1 elsewhere. One task may always run, and the five tiles of one task, its output and the
processes exceed a node of eight tiles. The executor's peak is six tiles; the cause of the sixth was not found.

### What stands in the way

- **Memory per executor.** A task holds three to five tiles, so at memory 0.25 each node runs one of its two executors, and the cores are 62% busy.
  Evaluating a contraction in strips of the shared block saved neither time nor resident memory, and was not kept.
- **Passes.** The array version still reads scratch seven times and writes it three times. Each is a line that has to finish before the next.
- At memory 0.5 the profile is flat. The user's functions, the codecs and the calls that read and write take about a sixth each.

## The first design beside Dask

Single verified runs on a machine with a load of 70 on 32 cores, so compare CPU time. Scratch, and Dask's spill
directory, were in `/dev/shm`. Reads and writes are multiples of the data.

| Memory | System | Seconds | CPU-s/GB | Read | Written |
| --- | --- | --- | --- | --- | --- |
| 0.5 | Arrays | 74 | 34.9 | 9.7 | 3.8 |
| 0.5 | Dask, P2P, compressed output | 117 | 54.8 | 12.8 | 17.9 |
| 0.25 | Arrays | 79 | 32.7 | 9.4 | 3.8 |

The archive is decoded once. The targets of twice Dask's speed and of 10 times the data are missed, with 1.6 and 13.5.
Each of the steps reads its input once, and the regression and the global mean twice, so fewer bytes need fused
reductions. In an earlier profile a fifth of the CPU time zeroed pages, because executors trim their heap after each task.

With scratch on a disk that writes 450 MB/s, before the last two changes below, the job took 90 s and Dask 62 s: only
`reorder` syncs. With scratch, archive and output on MinIO, 1 GB in tiles of 16 MB took 129 s and 191 CPU-s/GB. That path
is correct, and has not been profiled. The xarray version at 0.25 read 7.7 and wrote 3.8 times the data, in an unverified run.

## Reads and writes

In multiples of the data, for the array version with memory of 0.5. Without scratch, an earlier benchmark read 56 times.

| Change | Decoded | Read | Written |
| --- | --- | --- | --- |
| Every result that does not fit is written | 1.0 | 23 | 7.0 |
| Each monthly mean reads only the pages of its rows | 1.0 | 11 fewer | |
| The four filters share a pass | 1.0 | 3 fewer | 3.2 fewer |

The last two rows follow from the counts per launch: each of the 12 means read the whole array, and each filter read 1.0
and wrote 1.07. Faces are the 0.07.

## Ordinary analyses

`benchmarks.large_archive` with two nodes of 256 MiB, and the layout `small`: each of the 23 default analyses decodes the
archive at most twice. With `steps`, `cumsum` decodes it 3.0 times (5.4 before the inputs of streaming tasks were spilled), because its
consumer starts inside segments, and `rolling` was refused with or without scratch. See [the review](review-of-scratch.md).

## Selections of points

On 16 machines, with 50 GB in 1,860 tiles and scratch on S3, gathering the station series took about 40 s of 232 s, in 18 tasks.
`x[:, rows, columns]` was an expression, and its read was tiled in the order of the index, so each task read most tiles. It also kept `x` in scratch.

The distinct points are now sorted by chunk, stored by one stage on all executors, and then repeated and permuted. From scratch this happens at the line of the
selection, which frees `x`. From a file it happens when the whole selection is gathered: xarray programs often narrow a selection later, so its line must read nothing.

The job's 10,000 stations, from float32 of shape (1500, 240, 480), 0.69 GB. Four executors on three cores of a loaded machine, local files, the second of two runs.
Each figure covers the selection and `np.asarray`. Reads are the bytes of the nodes' read calls.

| Source | Read before | After | CPU-s before | After | Seconds before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Scratch, 200 tiles of whole series | 1,319 MiB | 660 MiB | 1.3 | 0.6 | 0.82 | 0.60 |
| Zarr, the same chunks, Zstandard | 6,505 MiB | 594 MiB | 14.6 | 2.0 | 6.9 | 1.5 |
| A rolling mean of 3 by 3 over that scratch, as in the xarray version | 2,258 MiB | 1,194 MiB | 6.9 | 3.1 | 3.5 | 1.2 |
| The same over that Zarr array | 7,556 MiB | 1,125 MiB | 22.8 | 5.6 | 8.4 | 2.5 |
| Zarr, chunks of 20 maps | 660 MiB | 659 MiB | 0.3 | 0.4 | 0.26 | 0.26 |

The rolling mean also reads its halos. In the job's step times, this read has moved from after the job into the step `stations`.
A selection from a file is still read in the order of its index if a slice, a reduction or a writer consumes it.

On 16 machines that step then took 66 s, with 4 of 64 executors busy. `get_read_grid` assumed that a selection has as many points per chunk as the chunk has
elements, 576. The planner therefore took the stage for an amplified read, and put a buffer before it with one task per 576 points. Four local executors had hidden that.
The grid of sorted points now follows their chunks.

Float32 of shape (1000, 360, 720) in 450 tiles on MinIO, behind 20 ms and 50 MB/s per connection, with 8 executors. A sum over all tiles takes 4.2 s. Single runs, equal to NumPy:

| Sites | Tasks that read, before | After | Seconds before | After |
| --- | --- | --- | --- | --- |
| 500 | 1 | 31 | 25.0 | 3.1 |
| 2,000 | 4 | 148 | 11.4 | 4.4 |
| 20,000 | 14 | 225 | 6.3 | 4.4 |

About 5,000 random selections from scratch and files were then compared with NumPy, in both modes and with a capacity of 23 or 83 KB. They had empty, repeated, negative,
sorted and distributed indices, views before them and reductions after them. No value was wrong, and all 643 indices out of bounds raised NumPy's message at their line.

- A sum or sort of a selection of no points raised `ValueError` in the cache's planner. That is fixed.
- Five selections of 400 points raised `ClusterMemoryError` for temporaries near or above the capacity, as they did before the change of the grid.
- `np.unique` of distinct values is slow far beyond the capacity, also without a selection: 2 s at 4 times the capacity, 12 s at 8 times, and over 40 s at 17 times. The cost is [quadratic](review-of-listings.md#unique-far-beyond-the-capacity).

## The global mean with small tiles

On 16 machines with tiles of 24 by 24, the global mean received 54 GB, which is two passes of the compressed array. The partial states of the count have 8 bytes per 24 values,
or 8.3% of the array, above the limit of 6% for a [shared pass](../decisions/shared-scans.md). A higher limit would not help: the states of both reductions have 6.2 GB,
and the nodes had 7.5 GB for blocks. The count therefore runs as one or two long tasks per executor, which have all started before one can be stolen.
The time in which cores "wait for inputs", there and in the shuffle, is mostly the wait for the slowest machines at the end of a stage.

## Planning for 30 TB

7.2 million maps into 519,000 tiles, for 4,096 executors. Nothing ran. The rechunk has three levels and 134 stages in
73 KB, and is planned in 0.7 s. The description of its result has 503 bytes.

## Faults

39 runs of a small job with merge levels, each with a killed node, a paused node or an interrupt at a random time. Every
run that was not interrupted gave NumPy's values. One second later no array remained, except once after a pause.

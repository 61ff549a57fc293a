# The main job: roofline and profile

A later roofline, with the job's own functions and codecs, is in [main-job-on-32-cores.md](main-job-on-32-cores.md).

## Method

The array is 240 x 721 x 1440 float32, which is 1.0 GB. T1 has 2,392 tiles and T2 has 32. The cluster is 4 nodes with
4 executors each, on 16 cores of a shared EPYC virtual machine, with files in `/dev/shm`. The load average was
between 25 and 160 throughout, so wall times are upper bounds. CPU times come from the kernel's per-thread counters,
and moved by about 25% between series.

Limits measured on that machine, best of 3 to 6:

| Operation on the whole array | Cost |
| --- | --- |
| Read, on one core | 0.043 CPU-s |
| Copy, on one core | 0.080 CPU-s |
| Copy, on 16 cores at once | 34 GB/s copied (worst 24), so 68 GB/s of traffic |
| Write to a new file in `/dev/shm` | 0.70 CPU-s |
| Blosc with LZ4 and shuffle, as `to_zarr` does | 0.73 CPU-s |
| `np.linalg.solve` of one 2x2 system per cell | 0.096 CPU-s |
| The log-normal work of step 6, four iterations | 1.63 CPU-s; in T2 the slowest tile needs 0.14 s |

## Roofline

Traffic counts each step reading its input and writing its output once. A step's limit is the larger of its CPU time
over 16 cores and its traffic over 68 GB/s. It is the same for T1 and T2 unless noted. The measured columns are medians
of three runs with a commit after each step. Their CPU time is that of the executors.

| Step | Traffic, GB | Least CPU-s | Limit, s | T1 CPU-s | T1 wall, s | T2 CPU-s | T2 wall, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1. Read and rechunk | 4 | 0.16 | 0.059 | 0.90 | 0.16 | 0.78 | 0.12 |
| 2. Climatology | 3 | 0.12 | 0.044 | 1.28 | 0.23 | 0.93 | 0.17 |
| 3. Regression, solved twice | 1 | 0.24 | 0.015 | 1.72 | 0.22 | 1.48 | 0.17 |
| 4. Stencil | 2 | 0.08 | 0.029 | 1.97 | 0.27 | 1.36 | 0.19 |
| 5. Stations | 0.02 | 0.00 | 0.001 | 0.08 | 0.07 | 0.04 | 0.05 |
| 6. Uneven function, 4 times | 8 | 1.63 | 0.118 (T2: 0.138) | 4.49 | 0.48 | 2.75 | 0.38 |
| 7. Global mean | 1 | 0.04 | 0.015 | 0.60 | 0.09 | 0.51 | 0.11 |
| 7. Write | 2 | 0.74 | 0.046 | 1.96 | 0.25 | 1.70 | 0.25 |
| Second copies: 3 arrays | 6 | 0.24 | 0.088 | in the nodes: 2.8 | | in the nodes: 1.8 | |
| Total | 27 | 3.25 | 0.42 (T2: 0.44) | 15.8 | 1.76 | 11.4 | 1.43 |

Three arrays must be copied, because an error is raised only from committed state: the anomalies before `solve`, the
smoothed anomalies before the lookup, and the result. A commit after each step copies five.

Without the extra commits, T1 took 1.00 to 1.11 s and 11.4 to 12.9 CPU-s in five consecutive runs of the least loaded
period (load average about 29). That is 2.5 times the limit. T2 was measured only under more load: 1.40 to 1.74 s. Between
machines the limit is the network instead: 1 GB for the rechunk and 3 GB of second copies, divided by the node count.

## Where the time goes

1. **First touch of the arena.** The first run on a new cluster takes 3.4 to 4.5 s and 41 to 49 CPU-s. While the arenas
   were growing, 51% of the samples of a node and its executors were in the request for huge pages
   (`../decisions/arena-page-faults.md`). With runahead the peak over all nodes was 6.0 GB on one cluster and 10.4 GB on another,
   which had a second slow run (2.9 s). Without runahead it was always 6.2 GB.
2. **Commits by timer.** A run that is slow crosses `commit_interval` more often, copies intermediate arrays, and
   becomes slower still: 3.1 GB copied in the fast runs, 4.1 to 7.1 GB in the slow ones, and always 3.1 GB with
   `commit_interval=30`.
3. **Executors killed by a squash.** Runahead passes the failing `solve`, and the predicted tasks are killed. A new
   executor faults its heap and the arena in again. With a kill delay of 20 ms this happened in every run: 15.6 to 17.2
   CPU-s of executors against 10.5 to 13.5 without runahead. With the longer delays it happened only in the slow first two
   runs, and runahead on and off were equal afterwards: 1.00 to 1.24 s against 1.06 to 1.18 s, alternating.
4. **Small tiles are strided views of a block.** Rows of 28 floats defeat the prefetcher and NumPy's inner loop. The
   identity function through tiles costs 0.50 CPU-s per array in blocks of 96 x 336 cells, 0.23 in blocks that are one
   row of tiles, and 0.17 with one tile per block. The job does this five times, which is most of the gap between T1 and T2.
5. **NumPy makes several passes.** `smooth_tile` with the copy of its result takes 0.85 to 1.1 CPU-s against 0.08 for one
   pass. The peers run the same function, and only a compiled kernel would remove this.
6. **Compression** is about a third of the write. The peers write uncompressed chunks.

Items 1 to 4 are in the runtime and remain open, except for the kill delay. No built-in kernel had more than 2% of the samples.

## Changes to the job

| Change | Result | Kept |
| --- | --- | --- |
| Copy the tile to contiguous memory in `filter_tile` | 0.90 to 0.58 CPU-s per iteration in blocks of 96 x 336; 0.51 to 0.44 in one row of tiles | Yes |
| The same in `smooth_tile` | 0.85 to 0.96 CPU-s | No |
| The stencil on the flattened tile | T1: 0.85 to 0.79 CPU-s. T2: 0.92 to 0.45 at best, 0.94 at worst | No: hard to read, and the peers would gain the same |
| Stop collecting the caught exceptions in a list | Peak arena use after five runs: 23.0 to 10.4 GB | Yes |

The last was first taken for a leak in the nodes. The list, the tracebacks and the job's frame formed a cycle, which kept
each run's arrays alive until the next full garbage collection.

The arithmetic of `filter_tile` takes about as long as the median of its log-normal draw, so the cheaper tiles all cost
about the same. The tail, which is what unbalances the load, is unaffected.

## Making the peers fast

The first version used the default rechunk, which was the slowest step. One run each, of the rechunk alone:

| Rechunk | frisky, T1 | frisky, T2 | Dask, T2 |
| --- | --- | --- | --- |
| One task per stored chunk | 8.9 s | 4.9 s | 2.3 s |
| 15 time steps per task | 4.1 s | 6.1 s | 1.5 s |
| And through bands of latitude | 2.4 s | | |
| And in a single stage | 2.0 s | 6.5 s | 0.9 s (peer-to-peer: 1.3 s) |

The default formulation uses the last row, and `map_blocks` for steps 2, 3 and 7. On T2 Dask was faster with `dask.array`
than with `dask-array` (3.5 against 4.3 s precise, 4.3 against 14.6 s pipelined), and faster than frisky. Two forms never
finished on frisky: waiting for a persisted `vindex`, and the pipelined graph of `dask.array`. So the precise peers fetch
the station series, and frisky always uses `dask-array`.

| Provisional, under load | `reorder` | Best precise peer | Best pipelined peer |
| --- | --- | --- | --- |
| T1, one round | 1.54 s | frisky 17.1 s | frisky 19.7 s, and 8.1 s in its warm-up run |
| T2, one round | 1.40 s | Dask 3.5 s | Dask 4.3 s |
| T2, two rounds at load 98 | 2.86, 2.00 s | Dask 4.6, 3.8 s | Dask 3.8, 4.3 s |

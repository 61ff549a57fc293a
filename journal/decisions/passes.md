# A rechunk that does not fit: passes over the source

Results that do not fit are now [expressions](lazy-results.md) or [computed again](recomputed-results.md). The last table is of release 0.2.

## Problem

A per-cell fit or a rechunking write needs whole time series from an archive that is chunked by time. If the archive is
larger than the cluster's memory plus disk, the shuffled array can be stored nowhere.

## Options

| Option | Cost |
| --- | --- |
| Each task reads its own tile from the file | Every task decodes every chunk. In the benchmark below that is about 600 decodes of the archive |
| An intermediate store beside the output, as rechunker uses | Needs a writable directory as large as the archive, which a read-only analysis does not have |
| Passes | Each pass decodes the chunks of one slab of tiles, buffers the slab in the cluster, and shuffles it |

Passes were chosen. A rechunk that takes at most a third of the free capacity is still stored at its line.

Slabs follow the C order of the tiles, and each pass runs its tiles under their indices in the whole loop. The first error
is therefore that of the least failing tile, and `block_id` and the fault's slices are those of one launch.

## Passes inside one launch

Each pass was first a launch of its own. A retry then adopted none of the 50 tiles of a fit that failed in its last tile,
`find_failures` saw one pass, and earlier passes had printed before a later one failed. Only functions and writers had passes.

| Option | Verdict |
| --- | --- |
| One entry with several sequence numbers | Rejected on paper: the window, the fault keys and the nodes' result cache all identify a launch by one number |
| One stage whose blocks wait for their pass's buffer | Rejected on paper: nodes admit tasks in stage order, so buffers that wait for a later stage can deadlock |
| Stages that write ranges of one version's blocks | Rejected: consecutive blocks share a shard, so a pass would run on one node |
| Ordinary stages, ordered by data | Chosen. A one-block barrier reads one element of each block of a pass. The release of its buffers and the next buffers read that barrier. The driver needed no change, and a node one kind of task |

The retry now adopts 47 of the 50 tiles, as it does when the archive fits. The planner rewrites any stage when its launch
ends, so reductions, gathers and kernels inside expressions have passes too, and a buffer can have passes of its own.

Wrong guesses, on the main job at a quarter of its archive's size, or at full size where noted:

- A contraction streamed a lazy rechunk by its tiles, and read the archive 512 times. By file chunks it reads it 3 times.
- An uncompressed chunk was read whole in each of 32 passes. With one read per time step, a sweep of the full archive reads
  2.1 times its size instead of 32, and takes 17 CPU-s instead of 39.
- A reduction in passes first used blocks of one tile. Its partial states took 55 MB, the whole budget, so nothing was buffered.
  I then sized its blocks by the free storage. That made the order of a sum depend on it, and a predicted reduction never
  matched the real one. They now follow the size of an executor.
- An error of an elementwise function was raised by the buffer, in the file's chunks. Such a function now stays in its stage.
- Writers were given an output without elements, which no barrier can read, and lost their buffers. They now get a marker.

## Changes

- A pass first took the free capacity for one of two copies, which is half of the free storage. A buffer has no backup, so
  it was raised to 80%. That left too little for the transfer buffers of the shuffle, and it is now 60%.
- A slab of a chunk that is one 66 MB time step is a few rows. Blosc compresses blocks independently, so a pass decodes
  only the blocks that it needs. It still read the whole file: 45.6 GB for the fit on a store of 2.3 GB. Reading only those
  blocks made that 3.0 GB, and took the executors' system time from 11.0 to 3.5 s and the fit from 29.6 to 23.3 s, in one
  run each. A station lookup went from 2,279 to 90 MB. Zstandard chunks were decoded whole in every pass; they now
  [stop after the selection](../measurements/xarray-from-files.md#release-03-following-the-profile).
- Reading a file in four waves lets the shuffle start before the read ends. Between nodes of one host that gains nothing:
  0.35 s against 0.31 s in one wave, for 531 MB. It is meant for links that are slower than the codec, where its gain by
  itself has not been measured.

## Result

`python -m benchmarks.large_archive --cores 2 --nodes 2`, with the files in `/dev/shm`: a 4.8 GB Blosc archive, which is four
times the memory plus disk of two nodes of 512 MiB. Dask has two workers without a memory limit. The systems alternated
three times without a warm-up, on two cores of a shared 32-core host whose load average was 40 to 65, so single runs vary by
up to a factor of two. Seconds are medians, with the worst run of `reorder` and the best run of Dask in parentheses.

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

Commit 7cd7d75 stored every result, and so had no room for these arrays. Writing is limited by Zstandard in both systems,
which takes 80% of the executors' time, so the conversion of large tiles is a tie within the noise. The fit on small tiles
reads the archive 7.8 times over its two attempts, because a slab is narrower than a chunk.

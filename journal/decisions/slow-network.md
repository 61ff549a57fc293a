# The main job on a network that is slower than the processors

## Problem

On 16 machines of 8 cores, whose links carry about 280 MB/s each way, the job on 50 GB took 41.9 s at best with arrays and 70.5 s
with xarray ([where-the-time-goes.md](../measurements/where-the-time-goes.md)). The nodes' activity logs, second by second, show a
full network whenever all nodes transfer. The time went to extra bytes, and to tails in which two or three nodes worked.

"Locally" below means four nodes in network namespaces (`benchmarks/harness/routed_network.py`), each limited to 10 MB/s in both
directions with `tbf` and without an added delay. The archive has 312 MB, or 130 MB compressed, and blocks have 1.4 MB. The machine was loaded.

## Padding and slicing moved the whole array

The first guess for xarray's slow stencil and filter was a cut that copied a dying result. The logs have no copy in those phases. They
have tasks that wait for inputs: `pad` adds tiles of one row, so the planner found no layout, and grouped 966 tiles anew. The slice that removes the
padding lost the layout again. Each time, most blocks changed their node, and unevenly.

`find_layout` now lets thin padding join the edge blocks, and follows a slice that leaves part of every block. A padded block may have 1.25
times the mean length. A bound relative to the longest block would let a loop that appends grow it without limit.

| xarray, locally | Seconds | Stencil to filter, s | Bytes between nodes |
| --- | --- | --- | --- |
| Before, one run | 28.6 | 8.0 | 669 MB |
| After | 20.4, 19.4 | 1.4, 1.2 | 529 MB |
| Arrays, for comparison | 14.7, 14.0 | 1.3, 1.2 | 360 MB |

## A shuffle of two steps did not overlap its reads

The job's fragments would have 41 KB, so it shuffles through an intermediate layout. That had two faults.

- Its 39 time ranges straddled the 16 nodes. So part of the first step crossed the network, and a node waited for its neighbor's reads. Each node
  now has whole ranges, and up to three times as many.
- Tasks issue in program order, so no intermediate block was made before the node had issued all of its reads. A slow reader sent nothing until then,
  and needed 4 to 5 s afterwards. A stage that only copies now overtakes the stage that it reads, and is not preempted for it.

Seconds until the last task of the rechunk, locally, from an HTTP server. The least fragment size was scaled down to 90 KB.

| Executors per node | Limit | Before | Aligned ranges | And overtaking |
| --- | --- | --- | --- | --- |
| 1 | Equal links | 7.7, 7.7 | 6.9, 6.9 | 7.0, 7.1 |
| 1 | One link has half the rate | 17.1, 19.1 | 16.4, 15.8 | 15.3, 14.5 |
| 6 | Equal links | 7.7, 7.8, 7.4 | 8.0, 7.2, 7.0 | 7.7, 9.1, 8.0 |
| 6 | One link has half the rate | 13.8, 15.2, 14.9 | 14.0, 14.8, 13.5 | 13.7, 15.7, 13.8 |
| 6 | 0.3 s per request to the store | | 10.6, 10.2, 10.6 | 8.8, 9.1, 9.0 |

With one executor, the middle column had 16 ranges and the last 44. Overtaking gains only where the store limits the reads. Where the link does, a node's reads and
its shuffle share the inbound direction, and their sum takes about 6 s, or 12 s on the slow link. The overlap covers only admitted tasks,
64 per executor, so a larger shuffle overlaps only at its end.

A first attempt with ranges of any size was much slower, 12 s against 8: its fragments fell below 64 KiB, and such parts travel in messages, uncompressed.

## Measured and not built

| Idea | Measurement | Verdict |
| --- | --- | --- |
| Zstandard 1 for records, with one Blosc block per record | The result shrinks to 0.46 instead of 0.54, and the archive to 0.33 instead of 0.35. Both ends take 3.7 instead of 1.5 CPU-s/GB | About 0.8 s of the last copy, for 1.3 further cores per machine |
| Interleave the nodes' shards, so that none holds only ocean | The fullest of 16 nodes has 1.64 times the mean of ocean cells, and 1.3 with four runs per node | Those machines send up to 470 MB/s and receive 300, so the copy's senders are not its limit. About 2 s of the shuffle, for a change to every placement |

## What stands in the way

| Cost on the 16 machines | Cause |
| --- | --- |
| xarray copies 100 GB, about 6 s more | Its variable `window_means` is still alive at `to_zarr`, so P4 requires its copy. The result would have to commit as a function of that array, but a launch chooses between values and a description before it is known that its operand will survive |
| With arrays, the last copy (7 s) and the write (8 s) run in sequence. Together they need about 10 s | The small `to_zarr(trend)` comes first, and publishes only after a commit of all live arrays. Otherwise a failed replay would roll back past a visible store, against P2. One `to_zarr` of both, as with xarray, overlaps them |
| Cores are 25% to 40% idle while computing, for 2 to 3 s | The window is a quarter of the memory, and one result takes a fifth, so no second launch runs ahead. Without a rate limit, runahead had 3 and 7 hits per job with arenas of 5.1 times the data, and 13 and 17 with 14.5 times. A larger window would raise the peak by one more array |

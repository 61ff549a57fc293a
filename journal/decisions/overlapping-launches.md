# Two large launches in the window

## Problem

On 467 machines, five steps of computing took 9 s, against 3 s of work per core ([table](../measurements/where-the-time-goes.md)). The window held a
quarter of the arenas, 0.95 times the data, and each result is 1.0 times the data. So each launch ran alone, and every machine waited for the last one.

## Decision

The dispatched launches may take 2.5 times the bytes of the largest one, if that much is free in the arenas now and in the storage once everything
has its backups. Free means 90% of the arenas, less committed data with its backups, uncommitted data once, and the cache.
An explicit `max_window_bytes` stays a hard bound. The front end queues a launch within half of the free capacity, because the next one is planned for the rest.

| Option | Verdict |
| --- | --- |
| A window of 60% of the arenas for all launches | Not built. Every deferred loop would touch more than twice the memory, and a first touch is the largest cost of a first job |
| Each node frees its input block when its own task ends | Not possible: a fault on another node rolls the launch back, and the input must then exist |
| Count the bytes of each node | Not built. It costs the driver time per block and launch. The margin of 10% covers 7 tiles against a mean of 6.5, and a fuller node spills |
| Overlap only beside a large launch | Chosen. A loop of small launches has the window that it had |

## A misprediction that this exposed

The real driver ends a batch of safe launches where it exceeds the window, and the runahead fork did not. The fork's batch of 33 launches had never been
dispatched. Once it was, it differed from the real ones, and 39 predicted launches were squashed. Both now end a batch by the same rule.

## Gain

The array version on 1 GB, four hosts of one executor, memory 5.3 with disks. The counts are from single runs. The machine was too loaded for times.

| | Launches adopted from a prediction | Filters in flight | Squashed predictions |
| --- | --- | --- | --- |
| Before | 12 | 1 | 0 |
| With the overlap | 15 | 2 | 39 |
| And with equal batches | 49 | 2 | 4, after the failing `solve` |

The gain in time needs machines of uneven speed, and was not measured by itself. The peak use of the arenas rises from two arrays to three.
The xarray version does not overlap its filters at this memory, because it keeps one more array alive.

## The backup still precedes the large write

`to_zarr(trend)` publishes only after a commit of all earlier launches, which includes the backup of the anomalies: 8 s on 466 machines, with the store idle.

| Idea | Why not |
| --- | --- |
| Publish once the trend alone has committed | A failed replay of a filter would roll back past a visible store, against P2 |
| Return first, and publish after the commit | Another tool could not read the store once the call has returned |
| Let the fork stage the next write | A writer takes a lock and lists the store from the client, which a confined fork must not do |
| Write the anomalies first in the job | That changes the benchmark and not the system. One `to_zarr` of a dataset, as in the xarray version, does overlap the two |
| Start the backup during the last filter | Not built. The backup's phase keeps 87% of the cores busy, so it could gain only that filter's tail, under 1 s |

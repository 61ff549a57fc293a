# Memory growth in the soak

## Problem

A soak of 75 minutes (0b34096; 666 cycles, 693 node failures, 4 nodes of 4 slots) passed its rule, but its anonymous memory
still rose: the driver's from 110 to 148 MB, and that of node 0 with its children from 478 to 756 MB.

## Method

Each part of a cycle ran alone, without its sleeps, on 2 or 3 nodes of one slot (629977d). Every 20 s the driver, node 0 and
each of its children recorded their anonymous memory, `mallinfo2`, the object counts by type, the size of each `lru_cache`
and the length of each container attribute. Two further runs used tracemalloc.

| Part | Iterations | Driver, MiB | Server, MiB | Executor, MiB |
| --- | --- | --- | --- | --- |
| Main job, task errors and small launches | 97 | 92 to 100, level from 84 | 52 to 68 | 55 to 56.5 |
| A task error and 20 small launches | 1,954 | 88 to 95 | 52.0, level | 50.7, level |
| Retry with a closure of 2 MB | 8,461 | 150 to 181, no trend after 4,000 | between 56 and 118 | 59 to 62 after 4,897 |
| Overwrite | 2,300 | 88 to 108 | 53.1, level | 50.6 to 65.1, level from 2,048 |
| Kill and restart of another node | 140 | 87, level | 51.8, level | 50.3, level |

## Causes

No container grew without a bound.

| Process | Cause | Growth | Bound |
| --- | --- | --- | --- |
| Node 0 in total | Further children. The step of 185 MB at cycles 140 to 160 came with 3 processes and 90 descriptors, and a slot starts its unconfined executor with its first task that needs one. `Anonymous` counts the 50 MB that a child shares with the server again | 60 MB per child | Two executors per slot |
| Executor | `payload._load_small` kept the source or sink of every store | 7 KB per cycle | 4,096 entries, 15 MB, after 2,048 cycles. **Fixed** |
| Server, executor | The caches of grids and regions get a new grid in each cycle, and an executor meets other blocks after a failure | About 7 KB per cycle in an executor, with the next row | 512 to 16,384 entries each |
| Executor | `get_function_record` | 2 small records per cycle | 8,192 |
| Server | Payloads above 4 KiB | 2.2 MB per cycle | Cleared at 64 MiB and in each epoch |
| Driver | The timeline | About 140 events per cycle | 10,000 events, after about 70 cycles |
| Driver | The fault history | 4 faults per cycle | 1,000, after 250 cycles |
| Driver | `payload._load_small`, filled by `files/dependents.py` | 3 KB per overwritten store | 4,096 entries, about 14 MB |
| Driver | Free memory that malloc keeps after the closures of 2 MB | In steps | 17 to 34 MB free in the whole cycle, while 34 to 37 MB stayed in use; up to 64 MB in the retries alone |
| Driver, server | uvloop's cache of socket addresses; a restarted node has a new port | Under 1 KB per restart | 2,048 entries |

After the step, node 0 grew by about 120 KB per cycle, which agrees with eight executors at the rates above. That soak has no
samples per process, so both attributions are inferences.

An executor that is forked while the server holds payloads keeps those pages until it ends: one that replaced an executor
of 62 MiB began at 103 MiB. That is at most one set of payloads per executor, and it does not accumulate.

## Options for the loaded payloads

| Option | Executor after 2,000 overwrites | Cost |
| --- | --- | --- |
| 4,096 entries | 64 MiB | None |
| 256 entries | Not measured | A task that cycles through more sources misses every time, at 20 µs for a Zarr source |
| **Clear the cache between tasks, once a minute** | 53.2 MiB, and between 54.1 and 54.8 from then until 3,896 | At most 4,096 loads, or 0.08 s, per minute |

A clearing inside `Payload.load` would cover the driver too, but could replace an object between two loads of one task.
The driver keeps its cache, because each write loads the source of every live array. The caches of grids are unchanged,
because they are on the path of every task and no measurement showed that smaller ones cost nothing.

The soak now also samples the server, its largest child and the number of children. The limit on their sum is unchanged.

## Two soaks side by side

Both ran at b995a4a on 3 nodes, and passed. The second cleared the driver's bounded `lru_cache`s every 10 cycles, so that only other growth
remains. The figures are the driver's, from cycle 200 on.

| Soak | Minutes | Cycles | Node failures | Anonymous MB: first, greatest, last | Python allocations per cycle |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 100 | 745 | 924 | 148.7, 164.2, 155.0 | 97 |
| Caches cleared | 75 | 538 | 681 | 148.4, 154.3, 150.4 | 18 |

The bounded caches thus explain four fifths of the remaining growth.

## The rest

A soak of 80 minutes (b9dac53; 364 cycles, 690 node failures, 3 nodes) ran under tracemalloc. Every 20 cycles it cleared those caches, and
counted the driver's live allocations by source line. They rose from 612,823 to 732,929 at cycle 260, when the fault history was full, and
then stayed between 732,646 and 733,882 until cycle 340. A second soak of 60 minutes agreed as far as it ran. Of the lines that grew most,
these still did after cycle 260:

| Source | Allocations per cycle | Bound |
| --- | --- | --- |
| The samples that the soak itself keeps | 23 | Not the product |
| `create_connection`, for the new port of a restarted node | 4 | uvloop keeps 2,048 addresses. Alone, it took 5 allocations for each, and none from 3,000 to 5,000 addresses |

Resident memory is not comparable in these two soaks, since it includes tracemalloc's tables and snapshots: it rose from 170 to 199 MB.

## Not shown

An earlier soak of 60 minutes (7ec5032; 386 cycles, 522 node failures, 3 nodes) went from 140.4 MB after 12 minutes to 143.3 MB.

The caches of grids and function records, and the driver's loaded payloads, take thousands of cycles to fill. Their bounds
come from the code. No soak was long enough to reach them, so one of 75 minutes will still rise by a few KB per cycle and process.

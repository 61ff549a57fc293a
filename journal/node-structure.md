# The structure of the node

## Problem

The node was a graph of callbacks. `IssueQueue` called six methods of the scheduler of each task's epoch, `Repair`
installed a hook in the block server, and a replication ran from its constructor with nobody to cancel it. No unit
test named the scheduler. Reuse needed tasks that outlive an epoch, and background commits needed a queue of copies.

## Options

| Option | Outcome |
| --- | --- |
| Pure components: every store call and message is a returned action | Not built. Allocation is synchronous and can fail, so each task would need a round of events per buffer |
| Components call the store and the network, which never block, and tell each other only through events | Chosen |

The transfer components append to one event queue, which `TransferEngine` routes. The scheduler returns the actions
for executors. The only callbacks left are the completions of the store's I/O and of bulk sends.

## A tile that never ends

Preemption compared the first tiles of blocks. With blocks {0, 2} and {1, 3} on one core, an endless tile 2 kept the
failing tile 1 from ever running.

Comparing current tiles at once fixes that, but kills every healthy block that reaches its second row while a
neighbor waits. So a task takes the priority of its current tile only when that tile has *stalled*: it has run for
2 s and 4 times as long as the task took to reach it. A preemption then discards a bounded multiple of little work,
and happens once per tile, because priorities only grow. The same rule admits a task beyond the admission limit.

## Temporaries

Two nodes of 4 executors and 1 GiB each, 1 GB in 64 MB tiles, arenas full. Peak of a node with its executors:

| Operation | No limit on tasks | Limited by estimated temporaries | Time without, with the limit |
| --- | --- | --- | --- |
| `sort` | 965 MiB | 809 MiB | 1.1 s, 1.2 s |
| `cumsum` | 982 MiB | 820 MiB | 1.5 s, 2.5 s |
| `median` | 975 MiB | 816 MiB | 0.5 s, 1.0 s |
| `to_zarr` | 1,464 MiB | 960 MiB | 1.7 s, 4.1 s |
| `from_zarr`, `max` | 1,220 MiB | 888 MiB | 0.8 s, 1.5 s |

One run each, on a busy 32-core host. The limit costs time where it applies, so half of the arena's untouched pages
count toward it: a node that holds little data is not slowed.

Returning freed arena pages at once was expected to lower the main job's peak. It cannot gain much: at 0.5 GB the
arenas' resident pages peaked at 2.8 to 3.2 times the data, only 0.1 to 0.2 above the bytes in use.

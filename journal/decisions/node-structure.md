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

## Polling

The node reads each executor's current tile every 20 ms. In a slow launch that took 3.3% of a core per node, which is
20 cores for 600 nodes on one host. A piece needs no such attention unless a fault is known, so it is now polled at
4 Hz: 1.2%, against 0.25% for an idle node. One run each, 8 nodes, on a busy host.

## Reports in batches

On 600 one-core machines the rate of small launches fell from 521,000 to under 300,000 tasks/s. Side by side with release
0.1 on one host, a launch cost a node 1.5 times the CPU time, an executor 1.6 to 2 times and the driver twice. The profiles
were flat: digests, summaries, the checks for reproducibility and frame numbers each add a little. A `Dispatch` had grown
only from 872 to 955 bytes.

A node with 24 children handled 48 packets per launch however deep its queue was, because each report let the driver
dispatch exactly one more launch. A node with three or more open launches now reports once per 40 ms. Faults are not
delayed, and clusters below 32 members do not batch. Per launch, 49 nodes with TLS, one run each on an overloaded host:

| | Packets per node | CPU of a node with children | CPU of the driver |
| --- | --- | --- | --- |
| Deferred: release 0.1, now | 2.2, 1.0 | 1.16, 1.13 ms | 2.3, 2.2 ms |
| Precise: release 0.1, now | 2.3, 1.9 | 1.10, 1.29 ms | 3.2, 3.4 ms |

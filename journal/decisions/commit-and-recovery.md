# Commit and recovery

"One recovery path" is superseded by [restricted-replay.md](restricted-replay.md), and reads [no longer commit first](retired-observation.md).

## Problem

A launch is committed when its outputs are on two nodes, no single crash may lose it, and a crash must never look
like a task error. At 40,000 tasks per second no per-task agreement is affordable.

## Options

| Option | Verdict |
| --- | --- |
| Two-phase commit per launch | Two rounds to 600 nodes per launch, and it blocks when its coordinator dies. Nodes have nothing to vote on: program order already fixes the outcome |
| Copy every output eagerly | Copies temporaries that die microseconds later. `commit_interval=0` approximates it; `docs/reference/performance.md` has its cost |
| Lineage only, as in Dask and Ray | Uploads and non-deterministic functions cannot be recomputed, and a value that the user has seen could change |
| **Group commit of a cut**, as in epoch-based databases | Chosen. Only versions that are live at the cut are copied, and one quorum write decides it |

## The driver is the root of the retire tree

The first design put the head of the reorder buffer in the coordinator's leader. That adds two hops to every
fallible launch, and makes a leader failover interrupt the data path. The driver already holds the log and is the
only consumer of the watermark, so it became the root, and the coordinators see only cuts and membership. The cost
is that commits stall while the user's code holds the GIL; nothing can observe that, because every read commits first.

## One recovery path

A dead node, a broken link, a corrupt segment and a dead driver all lead to a new epoch, the discarding of whatever
is uncommitted, and a replay. Re-running only the lost tasks would save at most `commit_interval` of work, but it is
wrong for non-deterministic functions (survivors would have read the old values) and it needs per-task state.

## No record of who is in sync

The first sketch had the coordinators track which holders of a shard are complete, and promote only those. It needed
a rule for every combination of old disk, empty disk and half-finished repair. Because a block's name determines its
bytes, any copy is right, so a node simply asks the current and former holders for what it lacks. The shard map
affects only where data is looked for. The one safety rule left is that a former holder keeps its copies until all
current holders have reported that they are complete.

## Durability is sticky

`sync(durable=True)` followed by `x += 1` and a power cut would lose `x` entirely: the newer cut frees the version on
disk, and its replacement is only in memory. Keeping the last durable cut as a fallback would pin a second copy of
everything indefinitely. Instead, a cut that releases a durable version is itself durable. Only programs that have
asked for durability pay for it.

## Allocation never waits

The plan was to reserve bytes per node in program order so that the oldest launch can always finish. Leases, transfer
buffers, repair and predictions would all have had to take part in the reservation. A file-backed overflow arena
removes the wait and with it the deadlock: the window bounds how far the cluster runs ahead, and a node that is short
of memory is slower but never stuck.

## A replay obeys the window

Retired launches leave the window, so the log since the last cut can be many windows long. The first replay dispatched all
of it at once, which the fault harness caught as 9 launches in a window of 8. The front end's admission check cannot help,
because these launches have already returned; the reorder buffer now also checks the bounds when it dispatches.

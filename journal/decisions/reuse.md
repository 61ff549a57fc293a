# Keeping finished work

A lost node no longer replays everything: see [restricted-replay.md](restricted-replay.md). [retry-checks.md](retry-checks.md) has the present rules for a retry.

## Problem

Every epoch discarded all uncommitted work, and every squash the finished tasks of the failed launch. With 640 tiles of
0.25 s on 16 nodes, a kill cost 2.75 times an undisturbed run, a join 1.83, a retry of the last tile 1.86, five bad tiles
5.3, and one node at a quarter of the speed 3.85.

## Options for a lost node

| Option | Outcome |
| --- | --- |
| Versions keep their ids across epochs, and a primary recomputes a missing block from its lineage | Not built. It needs digests of every block on the backups, leases that outlive an epoch, and a second issue order for a full window. It does nothing for a retry |
| The driver replays everything as before, and a node skips each tile whose function and input bytes it has seen | Chosen |

With the second, a loss, a join and a retry are one mechanism. The replay is an ordinary dispatch in program order, so a
full window cannot deadlock it, and the epoch still cleans up everything else. A tile is matched by a hash of the bytes
that it reads, so a random input that was drawn again invalidates its consumers without any bookkeeping.

The price: a replay needs a task's inputs before it can adopt the result. Launches whose outputs were freed before a
commit run again on all nodes. That work is bounded by the rule that forces a cut after 10 copying times.

| Uncommitted work at the kill | Cost |
| --- | --- |
| Slow launches, at the defaults: each commits when it ends | 1.04 to 1.05 times a chain of five |
| 1 GB rewritten every 0.2 s on 4 nodes, at the defaults. A cut takes 1 to 2.5 s | One stall of 5.0, 5.7, 10.2 and 14.8 s in four kills |
| 100 s of slow launches with `commit_interval=3600` | 92 s |

## Only slow tasks have keys

A key costs a hash of the inputs and about 30 µs per tile, which would double the cost of a small task. The node therefore
asks a running task for keys only after it has run for longer than 10 to 20 times their cost. A probe, which computes only
the keys, runs only for a block that has a kept result.

## Pieces

A launch has about one block per executor, so a lost block would take as long as the launch. A slow block is stopped
after its current tile, and the rest runs as pieces. Smaller blocks for all user functions were rejected: the driver does
not know the cost in advance, and fast launches would pay per block.

An idle node takes pieces from 32 fixed peers, which bounds the connections. Stealing is what spreads a lost node's block:
its new primary has twice the work of the others, and they take from it when their own work ends.

## Results

`benchmarks/fault_cost.py`, 16 nodes, three runs on a busy 32-core host. The counts say which mechanism gave the gain.

| Scenario | Before | Now | Reused | Stolen | Recomputed |
| --- | --- | --- | --- | --- | --- |
| Kill at 80% of one launch | | 1.09 | 495 | 36 | 31 |
| Kill in the fourth of five launches | 2.75 | 1.04 to 1.05 | 510 | 72 | 34 |
| Three restarts | | 1.09 to 1.10 | 407 | 49 | 51 |
| Three silent losses | | 1.26 to 1.27 | 548 | 97 | 7 |
| A join | 1.83 | 0.97 to 0.98 | 336 | 39 | 0 |
| One node at a quarter of the speed | 3.85 | 1.07 to 1.09 | 0 | 29 | 0 |
| Twice the nodes, existing array | | 0.50 to 0.51 | 0 | 0 | 0 |
| The last tile fails | 1.86 | 1.02 to 1.03 | 639 | 0 | 0 |
| Five tiles fail, one by one | 5.3 | 1.17 to 1.21 | 603 | 378 | 0 |

On one quiet host with 600 nodes, a kill near the end of 24,000 tiles took 1.13 times the ideal 10 s and recomputed 36
tiles. A launch of 228,000 tiles with three silent losses at 20, 45 and 70 s took 101.2 s for an ideal 95, and recomputed 516.
One run each.

## Drains

A drain waits 10 s for a commit, so with launches of 10 s it looked free. With a launch of 40 s, the finished tiles stayed on
the nodes that left. Results now move to the new primary. One run each, with the request at half of the launch:

| Drained of 16 | Results stay | Results move | Ideal |
| --- | --- | --- | --- |
| 1 | 1.08 | 1.02 | 1.02 |
| 8 | 2.01 | 1.26 | 1.25 |

The new primary pulls them one at a time, and after the first only while it has no committed block to copy: a preempted
node may be killed at any moment, and only committed data cannot be made again.

## Mistakes

- `tasks_recomputed` was the tiles reported as finished less those reused. Reports lag, so the survivors reuse more than
  the driver knew of, and the difference was 0 for most kills and for all on 100 nodes. Reports now attribute slow tiles
  to their node.
- Offers opened up to 19,200 connections on 600 machines, and the failure of any of them ended the epoch: 50 times in one
  run. The peers are now symmetric, which halves the connections, and a link that carried no piece may fail.
- A task of an earlier epoch kept its core for 10 s after a launch that nobody replayed, and was killed if the replay's
  inputs took longer to repair. It now lives exactly as long as its replay is open.

# Failure detection and the shard map

## Problem

A killed node must be out within tens of milliseconds and a silent one within 5 s, yet 600 nodes on one host must
see no false eviction. The figures are from `python -m tests.faults.coordinator_measurements`, in which a node is
only its link, 50 to a process, on a shared host. Real nodes do more work per epoch.

## Detection

A closed connection does not evict by itself: the leader dials again, and a dead process refuses at once. A reset
connection therefore costs nothing, and a new leader finds the nodes that died with the old one in the same way.
Timeouts run on a clock that advances by at most 0.2 s between events, so a pause of the leader evicts nobody.
Heartbeats repeat every report of the epoch, so failover needs no handover.

| | 4 nodes | 1,000 nodes |
| --- | --- | --- |
| Leader CPU when idle | 2% of a core | 15 to 17% |
| SIGKILL of a node to the driver's view, 5 kills a run | median 28 and 37 ms, worst 49 ms | median 194 ms, worst 267 ms; on 4 cores 311 and 927 ms |

At 1,000 nodes and 8,000 shards, an eviction takes 40 ms to plan and changes 16 shards. The view takes 10 ms to encode,
is 24 KB, and takes each node 3 to 4 ms to decode.

## Collapse under overload

The first version had a fixed timeout. The guess was that only a starved leader could cause false evictions. It was
wrong: four of five runs with 1,000 nodes never settled, three of them while running side by side at a load average of
70. Each epoch gave every node work, which made more nodes late, whose eviction and return made more epochs: 35 in
25 s. In the run confined to 4 cores, leadership also changed about every 1.5 s.

| Change | Purpose |
| --- | --- |
| The timeout is 3 times the fourth-longest recent gap between heartbeats that did arrive, from 1 to 5 times `failure_timeout` | Late nodes that return are evidence of overload. Dead or cut-off nodes give none, so they are still evicted on time |
| While the timeout is raised, a join waits for half of it since the last epoch | Fewer epochs |
| One unconfirmed view per node | A slow node skips epochs |
| The election timeout grows with the terms of the last 20 s | The earlier backoff was reset by every election that succeeded, so short-lived leaders kept it at the minimum |
| Members and shards are exempt from garbage collection, and the measured processes freeze their heap | Cheaper views |

With all of them, one run on 4 cores at a load average of 69 had no false eviction through 10 failovers and 10 changes
of membership. 200 nodes that shared 2 cores with 40 busy loops had two needless elections at the start and then
neither an election nor an eviction for 2 minutes. The changes were not measured one by one.

The cost: for 20 s after four or more nodes were late, a silent node takes up to 20 s to evict. A killed one is unaffected.

## Links that fail while heartbeats pass

[link-checks.md](link-checks.md) replaced the following rule.

The first report starts an epoch. If the same link fails again within 60 s, the end with more failing links is evicted,
for 2 s at first and twice as long each time. At most half of the nodes are in quarantine. A node used to send only
its first report at once, and in simulation a node with no working link then got a healthy peer evicted before its
other reports arrived. It now sends the first four at once.

## Shard map

[shard-layers.md](shard-layers.md) has the later changes.

Partners at fixed offsets on a ring balance perfectly, but every join or loss shifts the ring and so moves data; this
was not built. The map instead keeps every holder that is still allowed, and fills each vacancy with a returned former
holder, or else the least loaded node on another host, from at most four partners per primary. Backups move for balance
only when a node joins, and only off nodes above 1.25 times their share.

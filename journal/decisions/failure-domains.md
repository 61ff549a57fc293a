# Failure domains, and few partners per host

## Problem

Backups went to the next hosts in order. At 600 hosts of 8 executors, 670 of 4,800 shards had both copies within one eighth of the host
names, and two random hosts shared a shard with a probability of 2.66%. On 64 real hosts, a kill of 8 in a row raised `DataLostError` in
both rounds of `benchmarks/correlated_failures.py domain`. It now leaves every element correct, with launches running.

## Domains

- **Fixed ranges of names were rejected.** A burst of 8 hosts straddles two of them, and every join shifts their borders. Instead two
  hosts without labels may share a shard only if they are an eighth of the cluster apart. A new pair needs a quarter, so that a join
  seldom ends a pair. The distance is measured on a ring: on a line, the last primaries were left with uneven partners.
- **A job of one host is no domain.** It would replace the protection of the ranges by none.
- **A domain with over 60% of the storage counts as unlabelled.** Slurm may put 590 hosts under one switch and 10 under another. Those 10
  would hold a copy of everything, and the capacity would fall 30-fold without any action by the user.

## Partners

With two copies, the risk depends only on the number of pairs of hosts that share a shard. Closed groups of four have 1.5 pairs per host,
but so has any graph of degree three, and an open graph lets the copies of a lost host go to its partners' partners.
`benchmarks/shard_placement.py`, 600 hosts of 8 executors; each cell is release 0.4, groups of four, and the graph:

| After | Two hosts share a shard, % | Capacity, of the ideal | Busiest node's repair, of a node's shards | Most tasks on a node, of the mean |
| --- | --- | --- | --- | --- |
| The start | 2.66, 0.50, 0.50 | 1, 1, 1 | | 1, 1, 1 |
| One loss | 2.66, 0.50, 0.51 | 0.94, 0.73, 0.94 | 0.06, 0.37, 0.37 | 1.12, 1.37, 1.37 |
| A domain's loss | 3.04, 0.49, 0.57 | 0.96, 0.83, 0.96 | Data is lost, 0.33, 0.60 | 1.09, 1.20, 1.53 |
| 30 losses, one by one | 2.84, 0.50, 0.58 | 0.89, 0.53, 0.89 | 0.12, 0.67, 0.55 | 1.31, 2.02, 1.66 |

The graph costs almost no capacity. **Its price is a repair that is six times longer where one link bounds it, and a third more tasks on three
nodes until the lost one is replaced.** The exposure, which is pairs times repair time, thus falls only for failures that come together,
not for independent ones. These are counts from the map: one machine cannot time 600 links.

A loss moves only the lost copies. A returning host takes 1.0 times its share, and a replacement with another name 1.2 (0.4: 2.4), or 1.8
with 32 executors. Planning takes 0.04 to 0.2 s for 4,800 shards and up to 0.45 s for 19,200, about as before.

The limit is 1.7 pairs per host, but at least 320, so 64 hosts keep 8 partners each, and up to 32 hosts use the earlier selection. The graph is
derived from the map, so the log only gains `Member.failure_domain`, and the map of an older release is corrected by the joins of its restart.

Random histories with nodes of up to 10 times the size of others keep the capacity of release 0.4. With a few nodes of 100 times the size, its median
falls from 0.94 to 0.68 of the ideal above 32 hosts, because such a node can no longer back up most of the cluster.

Mistakes:

- Spare pairs first went to any overloaded node. After 30 losses none was left, and the capacity was 0.65. The overload that justifies a
  pair now rises as they are used up.
- Random partners put two of a host's three in one domain, whose loss gave it 1.75 times the tasks. The matching now avoids that.
- With three copies, two backups may share a domain. After a promotion that pair was used for shards with no other holder.
- The first benchmark passed on release 0.4 too: its array used only the layer whose backups were 8 hosts away.

## Drains

A primary first fetches the blocks that only leaving nodes have, and its backup takes them from the primary, so each crosses a leaving
node's link once, not twice. If each holder of a shard has got SIGTERM, the drain does not wait up to 10 s for a commit: uncommitted work can run again.

`tests/simulation/test_preemption.py` limits each node's rate, and gives notice to 3 of 12 hosts that include all partners of one. The earlier
order loses data in 2 of its 3 seeds. Alternating evenly between the two sources lost data in all 3, because that host then sends exactly half of its
bytes. Sources are now weighted by how many such shards they have. If whole groups of partners get notice, half of the bytes is still the bare minimum.

On 16 real hosts with 4 GiB, a kill after half of the drain's time lost nothing in 12 rounds. Nor did it with release 0.4, because on one
machine the processors bound the drain, not the links of the leaving hosts.

A later series did lose data: 16 hosts on 4 cores of a machine with a load of 40 to 60, and 4 hosts with notice. The drain's epoch began after 0.12 to 0.22 s.

| Per host | The leaving hosts are killed | Rounds with `DataLostError` |
| --- | --- | --- |
| 256 MiB, earlier and with less load | After half of the drain's time | 0 of 5 |
| 384 MiB | The same | 1 of 6, and 0 of 4 with the hosts of that round |
| 384 MiB | At once | 3 of 3 |
| 384 MiB | When the arenas of the others have grown by half of the leaving bytes, which counts copies in flight | 6 of 10, five of them with the same hosts |

In six whole drains, the sockets of a leaving node sent at most 19% of its bytes, so time for half of them on its own link is ample. But the other
copies go between the remaining nodes at the same time, and only the order within each receiver favors the endangered blocks. With 5 blocks per receiver and
shared cores, they are then not done before half of all copies. A priority across nodes, which a shared bottleneck needs, is not built.

# A shuffle among many nodes, in waves

## Problem

On 466 machines of one core, reading and shuffling 188 GB took 42 s. The first explanation was that idle cores wait for peers, which wait for the
store. The nodes' activity logs show two phases in sequence instead. Seconds are since the start of the job, and the other columns are means over the machines.

| Seconds | Reading | Cores busy | MB/s received | What happens |
| --- | --- | --- | --- | --- |
| 8 to 18 | 97% | 48% | 15 | The reads, and the first step among about 9 neighbors |
| 18 to 28 | 47% | 40% | 12 | The readers finish, and no intermediate block is complete |
| 28 to 38 | 8% | 69% | 13 | The second step, with new connections to 64 peers |
| 38 to 48 | 1% | 28% | 4 | Its tail |

Each node read a consecutive range of time. An intermediate block needs the whole ranges of 9 nodes, so none existed before all of those had finished.

## Decision

The blocks of the file and the intermediate blocks have a periodic placement. Executor i reads block i of each wave. A *row* of consecutive executors
holds one range of time per wave, and divides it by space. Each intermediate block then goes to the final blocks, which fetch from one executor of each row.
For 467 executors, a row has 50 and there are 9 rows. The number of peers is as before, and the many connections are now opened during the first reads.

The lengths of the rows are searched near the geometric mean, so that they use nearly all executors and have blocks of equal size.
A shuffle keeps the former plan if the busiest executor would get 1.2 times its share, with fewer than three waves, if it spills, and with at most 128 nodes.

| Option | Verdict |
| --- | --- |
| One step that stays on each node, as with few nodes | The other needs every peer. That broke links on [600 machines](../measurements/separate-machines.md) |
| One version and two stages per wave | The last stage would read a concatenation, whose parts cannot arrive in its output block |
| A placement that lists its blocks | It grows with the array |
| A period in the placement | Chosen. Only temporaries have one, so no stored format changes |

## Gain and loss

`benchmarks.shuffle_waves`: 48 nodes that each receive 4 MB/s through a queue that drops, and 6.5 blocks per node. One step takes 2.6 s. The plans alternate on one cluster. Seconds:

| Read of one block | Machine | Without waves | With waves |
| --- | --- | --- | --- |
| 1.2 s, sigma 0.6 | Idle | 18.0, 17.8, 17.9 | 16.7, 15.9, 16.7 |
| 1.2 s, sigma 0.3 | Loaded | 12.5, 12.2, 12.4 | 11.2, 11.2, 11.6 |
| 0.6 s, sigma 0.3 | Loaded | 10.7, 10.6, 11.6 | 14.0, 10.2, 12.6 |
| 0.1 s, sigma 0.6 | Idle | 7.9, 6.6, 12.3 | 6.7, **10.6, 15.8** |
| 0.1 s, sigma 0.3 | Loaded | 8.0, 10.3, 7.9, 9.6, 9.8 | 7.7, 10.6, **24.8**, 11.5, **16.4** |

Where the source is the limit, waves hide about half of the second step. **Where only the links are, they lose.** The last row had no epoch, retry or stolen task. The likely cause,
not confirmed, is TCP's timeouts: a whole row sends at the same moment, and overflows the queue. The old plan also keeps a third of its first step local at this size.
Waves stay because of the logs above, where the cores and the links were mostly idle during the reads.

On 233 slower machines, at cd6a688a, a machine received 15 to 28 MB/s without a gap from the first read until 24 s, so the two phases had merged, and the cores were the limit.
The rechunk still took 40 s, because a few nodes lacked inputs for 16 s more. The old plan was not run there at the same commit, so this is no measure of the gain.

## Scattered points

In the same logs, the lookup of the stations took 3.5 s on 8 machines while the others waited. Each of them spent 1.4 s in its node's process and hardly idled, for 21 MB from an estimated half of
the nodes, which points to the handshakes of new links. Among more than 128 nodes, the points of neighbors are now merged first, so that a receiver has about the square root of the nodes as peers.
The gain was not measured. Once the links exist, the further step can only cost time.

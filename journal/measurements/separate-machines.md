# The main job on 16 and on 600 machines

This is release 0.2. Its bottleneck is addressed in [bulk-transfer.md](../decisions/bulk-transfer.md), and its evictions for broken links in [link-relays.md](../decisions/link-relays.md).

`../decisions/retired-observation.md` has the steps that took M1 from 14.2 to 4.7 s.

## M1: where the time goes

Giving each of a node's 8 blocks a different backup took M1 from 4.7 to 3.6 s. Each node then moves 250 MB out and in, twice.

| Step | Measured, s | Limit, s | From |
| --- | --- | --- | --- |
| Read and shuffle | 1.0 to 1.2 | 0.6 to 0.9 | Plain TCP took 1.0 to 1.5 s for 250 MB to all peers, and compression leaves 0.57 of the bytes |
| Five steps of computing | 0.85 | 0.3 | The one-host roofline, for 62 MB per core |
| Last copy | 1.5 to 1.9 | 0.9 to 1.3 | The same rates to 8 peers, for the nodes whose ocean cells compress least |
| Total | 3.6 | 1.8 to 2.5 | |

Samples of every machine's traffic show that the median node ends its copy after 1.0 s, and the slowest machine 0.6 s or
more later. When a neighbor on its host took one machine's cores, the whole job took 6.5 s. A copy cannot be stolen.

The first run takes 1.9 times as long. I blamed imports and TLS handshakes, but a run after a minute of idleness was as
slow: the arena has returned its pages, and the hypervisor must provide them again. Touching them in advance would hold
memory that an idle cluster does not need.

Three clusters and Dask shared these machines for the comparison. A run of M2 after it ended in `NodeLostError`, while
machines could not reach each other. I did not keep the logs. Exhausted memory is a guess.

## 600 machines: the shuffle breaks links

A direct shuffle makes each node talk to several hundred peers. These machines set up a tunnel per pair on demand, and in
every such shuffle 2 to 12 of them, different ones each time, lost many of their tunnels for a minute or more. They were
idle, and still reached the coordinators.

| Source | Result of M3 |
| --- | --- |
| 7cd7d75, which shuffles through an intermediate layout; tunnels already used | 75.5, 50.5 and 50.0 s |
| ddbaf8e: direct shuffle, 16 dials per second, links fail after 8 s | 104 s with 5 evictions, then 22.0 and 18.8 s |
| ce3d923: 80 dials per second, links fail after 60 s, no keepalive | `NodeLostError` in the first shuffle, twice. Between the two I stopped the 11 affected machines |
| 7716362: the same, but in two steps with a fan-in of 16 | 30.4, 18.6 and 18.6 s, without an epoch |

With ddbaf8e, a launch that needed no data from other nodes also ended in `NodeLostError`, after 50 epochs. Keepalive
probes on 90,000 idle links, and offers to steal tasks, turned each broken pair into an epoch. Without both, the same
launch lost three machines and took 100.5 s for an ideal 95. The driver also counted failed epochs across progress; it
now restarts the count.

For the shuffle, the longer timeout was a wrong guess. The links do not come back in time, so it only makes each round of
evictions cost 45 s. An evicted node is quarantined for 2 s, rejoins when its tunnels recover, and fails in the replay of the
same shuffle. Whether the faster dialling makes the tunnels fail more often is not known: the machines differed.

The fix was to need fewer links. A shuffle whose blocks would read from more than 128 nodes takes two steps. It sends 179 GB
instead of 137 GB, and was no slower. The threshold is a guess between 16 and 240, and the machines differed in each series.
The eviction cycle itself remains. Next: make the first quarantine at least as long as the link timeout, and relay a pull
through a third node.

## T5

On the same 600 machines, 7cd7d75 committed 521,000 tasks/s and ddbaf8e 261,000 to 299,000. Nodes and executors took 1.5 to
2 times the CPU per launch, for digests, checks and larger reports. With reports batched over 40 ms it was 430,000, on
other machines. 1,000 machines were not tried, because the rate on 600 has not recovered.

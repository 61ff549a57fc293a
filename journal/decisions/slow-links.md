# Hosts with a slow link

## Problem

On 160 machines, one link of 50 Mbit/s made the main job 3.8 times slower, and one of 10 Mbit/s 7.6 times, with four evictions.
`benchmarks.slow_link` shows both on one machine. The evictions come from the queue: with 200 ms of it, a host at 20 Mbit/s is never evicted,
and with 8 s and packets of 60 KB, as on those machines, one at 10 Mbit/s is evicted as silent in every run. Each peer's connection keeps a few packets in flight.

A wrong demotion is expensive, and three healthy cases resemble a slow link: a hot key, the peers that wait for the slow host, and a cluster that is slow everywhere.

## Options

| Option | Outcome |
| --- | --- |
| Give heartbeats priority | Not built. The queue is outside the host, and the eviction is what frees the job soonest: a first job with an eviction mostly took 2.6 to 5.2 times as long, and 12 to 16 times where the host stayed |
| Only a longer wait after each eviction | Built, but not enough: it needs an epoch pair for each doubling, and does nothing for a host that is never evicted |
| Each node's rate while it has reads open | Not built: every reader of the slow host has a low rate, and executors' traffic to object stores is missing |
| The peak rate that other hosts have shown | Not built: it is stale once the whole network has slowed down, and cannot show a recovery |
| Keep a slow host out of the cluster | Not built. It saves one epoch, but the client could not ask for its capacity, and it would serve no only copy |
| Probe the host that transfers wait for, and other links at the same time | Chosen |

Open transfers only select the suspect. Its rate is the greater of what a peer returns and what its interfaces carry, so a link that a hot key saturates passes.
The demotion is that of a [slow processor](stragglers.md), with the same conditions for placement, capacity and side effects.
The new holders copy from the surviving one, and the uncommitted blocks of the host are computed again. A reproducible kept result crosses its link only if that is faster than its task.
A node that returns alone after an eviction is probed first, and joins without shards if it is slow.

Wrong guesses:

- **Three probes in a row, each on the leader's request.** Behind a queue of 8 s a round trip exceeds the timeout of 5 s. One run of that version took 4 epochs, and 9.1 times as long for its first job; its log was not kept.
  One request now names three peers.
- **A probe without replies shows a slow link.** It demoted a host that no large packet reached, which exposed [a deadlock of drains](../bugs/draining-node-with-broken-links.md). Such a probe now has no result.
- **The probe of a returning node can wait for the next heartbeats.** That added 0.85 s to each return.

## Results

The main job, old and new code alternately, on a machine with a load of 80 to 110 on 32 cores. Ratios are to the healthy jobs of the same run, which vary by about 20%.

| Link of one host; the others have 1 Gbit/s | Code | Epochs | First job | Later jobs, median | Later jobs, worst |
| --- | --- | --- | --- | --- | --- |
| 8 hosts, 20 Mbit/s, for 30 s | Old | 0, 0, 0 | 12.4, 16.5, 13.5 | 13.0, 16.2, 11.7 | One job each |
| | New | 1, 1, 1 | 3.0, 3.2, 2.5 | 1.06, 1.39, 0.96 | 1.12, 1.66, 1.06 |
| 16 hosts, 10 Mbit/s, a queue of 8 s, for 60 s | Old | 8, 7, 9 | 4.4, 2.6, 25.9 | 10.8, 12.8, 8.2 | 18.9, 14.6, 8.2 |
| | New | 2, 2, 2 | 4.5, 2.8, 5.2 | 0.98, 0.96, 1.02 | 1.14, 1.49, 1.14 |

The first case shows the gain of the demotion alone, and the second that of the probe at a return. The longer waits had no part in either, and were only simulated.

Single runs:

| Case | Outcome |
| --- | --- |
| Only one direction is slow, each in turn | One epoch, and then 1.02 and 0.84 |
| 24 hosts, 30 Mbit/s, a queue of 3 s | One epoch, and then 0.97 |
| Two slow hosts of 12 | Two epochs. The one later job took 1.83 times as long, while the machine's load rose |
| All 8 links at 40 Mbit/s | No epoch in 4 jobs |
| 24 healthy hosts on 4 cores | No epoch in 6 jobs |
| One host receives 256 MB from all others and then serves it, at the 400 Mbit/s of every link | No epoch in 3 rounds of 18 s |
| The limit is lifted | The probe passed after 2 s, and the shards returned after 2 idle minutes |

## What stands in the way

- **The first job pays the detection:** 4 to 5 s, or 1 s per 100 MB that the host stores, and the replay.
- **Links of 200 Mbit/s or more always pass.** Without a limit the probe reached 199 MB/s, because it runs on the nodes' event loops. It would have to use the transfer processes.
- **A host that only reads or writes an object store** has no open transfer, and is not probed.
- **A new leader** returns the shards and finds the link again, because the record has no cause of a demotion.

# Routing around broken links

## Problem

A link between two live nodes cost more than a crash. With one link of four nodes down, the job stalled for 12.6 s and lost a
node. If the link dropped only large packets, the evicted node passed its small ping and returned: two stalls of 33 s in one
minute. Among 40 nodes the failure history expired before the link timeout did, so nobody was evicted and the job failed.
Two broken links could evict both holders of a shard. R6 asks for one stall of at most 15 s.

## Where to relay

| Option | Result |
| --- | --- |
| Forward messages in the state machines | Not built: the retire tree, the coordinators' links and the transfer processes would each need it, with their own ordering and retransmission |
| The leader computes routes from reports | Not built: the broken link may be the one to the leader, and each change would cost an epoch |
| **Forward an opaque byte stream** | Chosen. Encryption, authentication and resumption run unchanged over it, and no state machine notices |

Each process keeps only a next hop. A relay that cannot reach the target runs the same search, with the visited addresses
excluded, so routes have any length. Only one search per target and process tries new relays, eight at a time, which bounds
the flood for a dead host.

## Detecting a stall without false alarms

[Earlier](first-shuffle.md), short timeouts evicted healthy machines, so large clusters waited 40 s. A stall now only *starts a
race*. The old connection stays open, the search is cancelled if it recovers, and a new direct connection beats a relayed one
that was up to a step (a sixth of the stall time) faster. A wrong guess costs some probes, or a relay for 15 s, and never an epoch.

| Case | Signal |
| --- | --- |
| A control connection | `TCP_INFO`: data is outstanding, the peer's window is open, and nothing is acknowledged. A busy peer's kernel acknowledges |
| A dial or handshake | Its duration. Every attempt needs the peer's process to answer, so a busy peer delays relayed ones equally |
| A data connection | Nothing received while a chunk is outstanding. That starts a probe, and only a changed route ends the connection |
| A paused relay | Its kernel acknowledges, so relayed connections carry a heartbeat |
| Node to driver | Nobody can dial the driver. The node resets the connection, and the driver's keepalives find the cases that lose the reset |

The link timeouts, and so the evictions, are as before. Each hop of a search carries 20 KiB both ways, and the leader's ping 128 KiB.

## Results

`benchmarks.broken_links`, the longest step of a shuffle loop in seconds, one run each on a host with a load of 55 to 120 on 32 cores.
A healthy step took 0.05 to 0.16 s among 4 and 8 nodes, and about 1 s among 40. No run had a second stall, an epoch or an eviction.

| Nodes, links | Down | Large packets | One way |
| --- | --- | --- | --- |
| 4, 1 | 2.7 | 2.6 | 2.6 |
| 4, 3 | 3.2 | 2.6 | 3.0 |
| 8, 1 | 2.9 | 2.5 | 2.8 |
| 8, 3 | 2.9 | 2.7 | 2.8 |
| 40, 1 | 4.3 | 3.5 | 3.8 |
| 40, 3 | 3.5 | 3.8 | 3.2 |

Each direction of a link was at first discovered by a stall of its own. Announcing a new route to its target took one link
that drops large packets from 4.8 to 2.3 s, and a chain of five nodes from 9.9 to 4.1 s (eight take 6.2 s).
Links that a job first uses in different phases
still stall one after the other: three unused links that drop large packets one way took 5.2 s.

| Control | Result |
| --- | --- |
| 8 nodes at 8 Mbit/s with overflowing queues, no broken link | No relay |
| The same with 3 broken links | Exactly those are relayed |
| 40 nodes on two shared cores, a first shuffle of 63 s | No relay, no epoch |
| 24 nodes on one shared core, 3 broken links | While relays had a fixed 1.5 s to answer: 5 epochs and 1 eviction. With a timeout that grows during a search, in two runs beside three busy loops: exactly those links are relayed, with no epoch. The loads differed, so this does not prove the cause |
| T8, old against new, three alternating runs of 10 kills and a pause | Median after a kill 135, 106, 119 ms against 109, 115, 108 ms; 3.5 to 3.8 s after a pause for both |

Nothing here ran on 600 machines. The stall time there, 10 s, is a guess from the delays in [the first shuffle](first-shuffle.md).

## A node that no large packet reaches

It stalled a job for 27 to 29 s: a read waited 8 s for its source, 8 s for it again and 8 s for the other copy, and the leader's
check took 3 s. Reporting every stalled read at once would cost an epoch for a paused transfer process, which a retry handles.
The probe tells the two apart, since the node's loop answers it. A read that times out while its probe has found no route is
now reported at once: 10.9 s in each of three runs (one way, both ways, and before the first use). From 32 nodes on, the
timeout is 40 s, so about 43 s should be expected there; that was not run.

## Left

- A relay copies bytes on its event loop. A shuffle of 32 MB among four nodes was no slower with one relayed link (0.12 s against 0.14 s), but
  the peak throughput was not measured. Relays are chosen at random, not by load.
- A loss that affects one TCP flow only, as on one of several equal-cost paths, costs a data connection the full link timeout, since its probe passes.

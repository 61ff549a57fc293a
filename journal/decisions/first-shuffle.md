# The first shuffle

A silent link is now [relayed](link-relays.md) before any eviction, and a shuffle also opens [data connections](bulk-transfer.md#costs).

## Problem

On 600 one-core machines a shuffle took 2.1 s in a first run and 0.4 s later. We suspected the TLS handshakes, but had not
separated them from the network. `benchmarks/all_to_all.py` does: every endpoint sends a request to every other. All figures
are CPU time on a loaded host.

## What a handshake costs

In memory, in ms, for the four flights (client, server, client, server):

| OpenSSL | Key exchange | Flights | Both ends |
| --- | --- | --- | --- |
| 3.0.19 | The host's preference, P-384 | 1.59, 4.31, 3.73, 0.81 | 10.4 |
| 3.0.19 | P-256 | 0.25, 0.62, 1.11, 0.61 | 2.6 |
| 3.0.19 | X25519 | 0.16, 0.41, 0.85, 0.53 | 2.0 |
| 3.6.5 | The library's default | 0.30, 0.49, 0.64, 0.27 | 1.7 |

`transport.md` varied the certificate and found no cause. It was the key exchange: the test hosts' OpenSSL configuration
prefers P-384, which 3.0 computes with generic big numbers.

Pinning X25519 is one line and would be the largest gain on such hosts. It was rejected: the order of groups is the
administrator's decision, a host with the stock configuration gains nothing, and on OpenSSL 3.5 it would remove the
post-quantum hybrid. The manual names the setting instead.

## Half of the handshakes were discarded

When both ends dial at once, the loser is aborted after its first two flights, which are 57% of the cost. With all dials
started together, that happened for nearly every pair: each endpoint answered a ClientHello from every peer.

| Option | Result |
| --- | --- |
| Exchange names in plain text first, and let the lower one win | Not built: one more round trip, and a decision on unauthenticated input |
| Connect all pairs in the background | Not built: 180,000 connections with keepalives for jobs that may never shuffle |
| **At most 8 dials at a time, in random order** | By the time a peer's turn comes, it has often dialled us |

With 80 endpoints, the first exchange went from 7.2 to 5.0 ms per peer, in one run each. A later exchange costs 0.13 to 0.19 ms
per peer. For 599 peers that extrapolates to 4.3 s against at most 3.0 s of CPU per node, once, and then 0.1 s per shuffle.
With OpenSSL 3.6 and a limit of 16, the gain was 6% (2.05 to 1.93 ms, 160 endpoints). Collisions fall with the ratio of the
limit to the peer count: at 16 of 99, 68% of the dials still started, against an ideal of 50%.

The first measurement showed no gain at all. A slot expired after 0.5 s so that silent peers cannot block the others, and with
15 endpoints per process every slot expired. The benchmark now scales that time by the endpoints per process.

## Slow links were taken for broken ones

On 600 machines the first run then took 104 s against 19 to 22 s for later ones. Two healthy machines, which never missed a
heartbeat, lost their links to about ten peers each in the first shuffle. They and a third were evicted, twice. The network
delays the first packets to a new peer by seconds, and the logs did not say which timeout had expired. They do now.

Nothing at one end distinguishes a link that is silent for 10 s from a partition. But link timeouts matter only for partitions
between live processes: a dead process refuses, and a dead host misses its heartbeats. So from 32 members on, a link may be
silent for 40 s and take 20 s to resume, a dial is repeated after a timeout or a failed address resolution. The
price is one stall of 45 to 65 s, instead of 13 s, for a partition in such a cluster.

| 40 nodes on one host; two receive nothing during a rechunk | Before | After |
| --- | --- | --- |
| For 25 s | An eviction after 8 s | 27 s, no epoch |
| For 70 s | The same | An eviction after 45 s |

The first version counted an endpoint's own links, and failed that test: the slow node is the one that nobody has reached yet.
The count now comes from the view.

A dial slot of 0.5 s also allowed only 16 dials per second when every new peer is slow, or 19 s for 300 peers. It is now 0.1 s.

## Idle links

Minutes after a shuffle on 600 machines, a launch that needed no data from other nodes had 3 epochs undisturbed, and 50 epochs and
20 evictions with three real losses. About 14 machines could not reach some of their peers. Keepalives probed about 90,000 idle
links every 4 s, and each that timed out cost an epoch and counted toward an eviction.

The sender of a lost message always notices, so keepalives add only the removal of half-open sockets, and views already do that
for departed members. Large clusters now have none. Keeping a broken idle link dormant was rejected: small frames are acknowledged
lazily, so an end cannot tell that nothing was lost.

100 nodes on one host, one copy, after a shuffle; 50 idle connections then drop every packet. One run each:

| Afterwards | New epochs |
| --- | --- |
| 75 s idle and a short launch; the accepting ends also drop every new dial | 0 |
| A launch of 75 s with offers of work; new dials succeed | 0; 28 connections resumed |
| That launch from a new client; new dials are dropped | 0; 354 links that carried only offers failed |
| That launch in the epoch of the shuffle; new dials are dropped | Over 17, from 60 s on, and many evictions |

The last row remains. A node counts a link as required for the rest of an epoch once it has carried data, so a later failure of an
offer is reported. That test is harsh, as 40 nodes accept no dial at all, and the replay needs them. With keepalives it had 27 epochs
within 78 s. The remedy is for the transport to say which messages were acknowledged.

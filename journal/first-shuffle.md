# The first shuffle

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

The first measurement showed no gain at all. A slot expires after 0.5 s so that silent peers cannot block the others, and with
15 endpoints per process every slot expired. The benchmark now scales that time by the endpoints per process.

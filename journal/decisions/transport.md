# Transport

Array data between hosts has since moved to [data connections](bulk-transfer.md), and a broken link is [relayed](link-relays.md).

## Problem

Up to 1,000 processes, each with up to a few hundred peers, need ordered messages, explicit link failures, bulk
transfers that do not delay control messages, and mutual authentication. Per-message Python cost is on the critical
path, and per-connection memory is multiplied by up to 10^5.

## Decisions

**A frame is a batch.** `send` encodes at once into the link's buffer, and the frame is one msgpack array, so the
receiver makes one decoder call per frame. Deferring the encoding to the flush would save a call per message, but a
`memoryview` or a mutable field could change in between; rejected without measuring. Result: 1.0 to 1.4 million
small messages per second through one sender.

**One receive buffer per endpoint.** A connection owns memory only while a frame is incomplete. Measured at 500
connections: 2.3 KiB each.

**TLS on memory BIOs instead of the loop's TLS layer**, which keeps 256 KiB per connection (not measured here).
Data passes through the BIOs in 32 KiB slices because a BIO never shrinks. Measured: 21 KiB per connection before
any bulk traffic, and 760 to 850 MiB/s against 1,620 to 2,410 MiB/s without TLS.

**One connection for control and bulk.** A second connection would double the handshakes and make a link failure a
matter of two sockets. Bulk stops at 256 KiB of backlog instead. The median round trip during a saturating transfer
is 0.8 to 1.2 ms, or 2.1 to 2.5 ms with TLS.

**Simultaneous dials are not resolved.** Each end keeps sending on the connection that it chose first, which gives
FIFO order with no tie-break. The hazard is a disconnect followed by a new dial: the old connection's EOF could end
the new link, or its data could arrive after the new link's. Each end therefore sends a link number in its
greeting; a newer number fails the old link first, and an older one is refused.

**No keepalive on loopback.** Loopback cannot partition, and 10^5 connections would send 25,000 probes per second.

## Wrong guesses about the TLS handshake

A handshake takes 11 to 12 ms, which matters when 1,000 nodes dial one coordinator. CPU time in memory, OpenSSL
3.0.19, two runs each:

| Variant | CPU per handshake |
| --- | --- |
| Ed25519, both certificates | 7.2 and 7.6 ms for both ends; the server's share is 3.6 to 3.8 ms |
| P-256, both certificates | 7.2 and 8.1 ms for both ends |
| Ed25519, no client certificate (the HMAC authenticates the client) | 2.7 and 3.1 ms for the server |

The key type was not the cause. Dropping the client certificate saves about a quarter, which does not justify
losing a layer. Session resumption was not tried. 1,000 TLS handshakes cost one coordinator about 3.7 s of CPU.

## Floor

A blocking one-byte echo between two processes takes 120 µs on this virtual machine, against 160 to 170 µs through
the transport. In a profile of an idle leader with 600 nodes, 249 samples were in the event loop's C code and 103 in
the socket write; no line of Python had more than 12. Its CPU use falls only with fewer heartbeats.

## Resuming a broken connection

A reset used to cost an epoch, and so did a peer that stopped reading for 8 s, because `TCP_USER_TIMEOUT` also counts
time against a zero window. Frames now carry their number and the count received, the sender keeps them until they are
acknowledged, and a new connection starts with what is kept. The receiver drops duplicates, so no handshake about
positions is needed and either end may dial, or both.

With every socket of a four-node cluster reset every 0.4 s for 20 s under load (`ss -K` in a private network namespace,
1,467 sockets), there was no new epoch and no election, and the result was right.

An end of file never resumes: the peer closed on purpose or exited. A dead process refuses the one retry at once, so
detecting it is no slower. A silent partition takes 1.5 s longer.

The first rule against endless retries failed the link if no frame had been acknowledged since the last break. A test
with back-to-back resets showed that the acknowledgement can be in the connection that breaks next. The rule is now 1.5 s
without progress.

## Bulk data

Between small virtual machines the link is the limit, so fewer bytes matter most. Codecs on 128 KiB segments at an odd
offset, as (size, compression MB/s, decompression MB/s), on a loaded host:

| Blosc setting | Temperatures, float32 | Anomalies, float32 | Anomalies / 3, float64 |
| --- | --- | --- | --- |
| LZ4, byte shuffle of 4 | 0.37, 1,560, 3,150 | 0.41, 940, 2,880 | 0.48, 690, 1,560 |
| **LZ4, byte shuffle of 8** | 0.37, 1,370, 2,840 | 0.42, 850, 2,840 | 0.44, 720, 1,530 |
| LZ4, bit shuffle of 8 | 0.39, 880, 1,400 | 0.39, 790, 1,290 | 0.29, 1,030, 1,730 |
| Zstandard 1, byte shuffle of 8 | 0.35, 290, 840 | 0.37, 300, 650 | 0.22, 310, 580 |

The samples are 35 to 40% NaN, which is most of the gain; uniform random float32 shrinks only to 0.91. A stride of 8 serves
every item size, so the transport needs no dtype. Zstandard would saturate the node's loop before the link.

`benchmarks/slow_links.py` (since removed), four hosts exchanging anomalies, single runs at a load average of 23:

| Link per host | Version | Array MB/s | Bytes on the wire | CPU s per GB | Control round trip, ms |
| --- | --- | --- | --- | --- | --- |
| 100 MB/s | 7cd7d75 | 98 | 1.00 | 5.2 | 62 |
| | Now | 191 | 0.48 | 4.7 | 31 |
| Unlimited | 7cd7d75 | 287 | 1.00 | 3.3 | 21 |
| | Now | 263 | 0.83 | 3.5 | 9 |
| Unlimited, random bytes | 7cd7d75 | 274 | 1.00 | 3.3 | 19 |
| | Now | 233 | 1.00 | 4.0 | 10 |

So a slow link doubles, and a fast one loses 8 to 15%. On 16 machines the main job's shuffle went from 2.4 to 1.3 s, with
the nodes' loops not saturated, so the codec stays on the loop's thread. Compression is on while some link has had to wait
within the last 64 MiB; that needs no estimate of either rate.

The round trip halved because bulk batches are cut into 128 KiB segments, between which control frames pass, and because
the links share 8 MiB of credit. What remains is the queue of the bottleneck, which a second connection would share.

Keeping frames made glibc grow and trim its heap for every fragment: up to 480 page faults per MiB in the receiver, and
270 to 280 MiB/s through TLS. With fixed trim and mmap thresholds it was 520 to 580 MiB/s under the same load.

Parallel streams were not built. With raw TCP on 16 machines, 240 MiB each took 6 to 8 s to one peer, 4 to 5.6 s with four
streams to that peer, 2.3 s to four peers and 1.0 to 1.5 s to all. More peers gain more than more streams, so the effort
went into the shard map.

## Compression in threads (rejected)

A later sample on 16 machines showed the node's loop at 90 to 100% of a core during the shuffle and the last copy, with
other cores idle. Commit 5cec6af compresses whole batches in up to three threads. Alternating on the same machines, nine
runs each, it took 7% off the loop's CPU time and added 6% to the process's. The last copy took 1.70 s against 1.73 s, and
the shuffle 1.54 s against 1.39 s. I had expected a quarter, from the codec's share of a profile on one host. On the machines
the loop's time was 31% interpreter, 25% kernel, 18% TLS, 16% memory copies and 7% codec, so no single part is worth moving.
A credit of 24 MiB with segments of 512 KiB gained nothing either, in runs that one slow machine dominated. The remaining
step is to send from more than one process per node.

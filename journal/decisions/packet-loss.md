# Packet loss and slow pairs between machines

## Problem

The transfer processes of [bulk-transfer.md](bulk-transfer.md) gained nothing on 16 machines: M1 took 3.3 to 5.7 s, and its shuffle
anything from 0.9 to 2.5 s. I sampled each machine's bytes and CPU time every 0.1 s. Each transfer moved nearly all of its bytes in 0.6 s,
at 250 to 400 MB/s per machine, and then had a tail of 0.5 to 1 s in which the cluster was almost idle.

## A wrong guess: slow pairs

One pair of these machines moves 25 to 60 MB/s alone, and a few pairs move 180. A commit sends one block of 25 MB per pair, so I
blamed the slowest pair, and built *detours*. Once a reader's total rate had fallen, a straggling peer got up to three further
connections through peers that had finished, and each connection's credit followed its rate. The commit "Try detours" has the code.

| Median seconds in two series | Shuffle | Commit |
| --- | --- | --- |
| Before | 1.13, 1.32 | 1.08, 1.14 |
| Detours, on three clusters | 1.23 to 1.61 | 1.02 to 1.33 |
| The send buffer below, at 512 KiB | 0.72, 0.77 | 0.87, 0.90 |
| The same with detours | 0.71, 0.75 | 0.93, 0.99 |

They gained nothing in either case, and were dropped.

## The cause: retransmission timeouts

A closer look at the tails showed a few hundred kilobytes that arrived 0.2 to 1 s late. One machine had retransmitted 4.4% of its
packets, and 3,696 retransmissions had been lost too. The machines use BBR, which does not slow down for losses, and the path between two of
them drops packets when more than about 0.6 MB is in flight. A loss at the end of a transfer is repaired only by a timeout.

An exchange of 8 MB between all pairs over plain TCP, six rounds in turn. Something else slowed every variant in the last two.

| Socket option | Slowest machine, s | Retransmissions per round |
| --- | --- | --- |
| None | 0.63, 1.07, 1.05, 0.90, 1.46, 1.10 | 293 to 2,134 |
| CUBIC | 0.70, 0.56, 0.57, 0.82, 1.33, 1.15 | 162 to 836 |
| A least timeout of 20 ms | 0.72, 0.92, 0.73, 1.11, 1.44, 1.07 | 191 to 1,985 |
| Send buffer of 256 KiB | 0.64, 0.66, 0.61, 0.76, 1.43, 0.97 | 15 to 63 |
| Send buffer of 512 KiB | 0.66, 0.54, 0.61, 0.64, 1.27, 0.80 | 31 to 73 |

In the product, with other values than above, so that the commit sends more:

| Median seconds in two series of seven | Shuffle | Commit |
| --- | --- | --- |
| **416 KiB** | 0.73, 0.79 | 1.08, 1.11 |
| 576 KiB | 0.72, 0.81 | 1.17, 1.50 |
| 1 MiB with Reno | 0.94, 1.37 | 1.15, 1.30 |

An unprivileged process could not select CUBIC there, and the choice of a congestion control is the administrator's.

## Decision

A fixed buffer would limit a connection to 416 KiB per round trip on every network, and older kernels cannot undo it. So it applies
only after a connection has retransmitted 0.5% of its packets, and only below a round trip of 10 ms. 416 KiB is also the most that
older kernels grant by default. With that rule alone, M1's shuffle took 0.71 to 1.58 s, against 0.68 to 0.81 s with a fixed buffer:
each new connection had to lose packets first. A process therefore applies what one connection has found to all, for ten minutes.

## Commits with several connections

Three more findings came from timing the loss of a node on the same machines.

| Finding | Change | Effect |
| --- | --- | --- |
| A replay's shuffle waited behind the copies of a commit, on the same connections | A commit's copies have connections of their own | That shuffle takes 0.2 s instead of 0.6 to 1.2 s |
| A peer whose chunks were all requested did not count as busy, so each peer got the credit of four streams. An early kill then sent a whole void commit, and the next one too: 5.3 to 5.8 GB instead of 3.7. I first guessed that compression was off, which was wrong | Such a peer counts, and a void read ends at its next record | At most 1.25 times the bytes in 12 kills |
| With one connection per peer a commit took 1.09 to 1.12 s, and with several 0.89 to 0.95 s. A shuffle took 0.66 to 0.70 s with one, and 0.68 to 0.98 s with several | `MIN_COMMIT_CONNECTIONS` is 2, and a shuffle keeps one | |

Two machines lost 40% to 50% of their CPU time to their physical hosts, and were replaced before the series of kills.

## Not built

| Idea | Estimate |
| --- | --- |
| Spread neighboring blocks over the nodes, so that none holds only ocean | The fullest node's share of ocean would fall from 0.92 to 0.89 or 0.82, by executor or by shard. That is about 0.1 s, and more halos would cross the network |
| Zstandard instead of LZ4 | 8% to 10% fewer bytes of anomalies, for three to four times the CPU, on cores that the network also needs |

The first run stays slow for another reason. Nearly all of its extra time is system time in the first touch of each page, which the
hypervisor must provide: about 5 CPU-s per machine.

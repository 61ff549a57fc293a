# Moving array bytes between hosts

## Problem

One event loop per node encrypted, compressed and copied every byte. Between two hosts of 16 cores, replication ran at 0.8 GB/s
beside 17 GB/s of plain TCP, and M6 took 10.9 s against 4.0 s with shared memory.

"Quiet" figures are from an otherwise idle machine with 32 virtual EPYC cores, with the two commits in turn, three runs each.
"16 machines" have 4 cores each, a round trip of 2 ms, and user-space tunnels that use those cores.

## Who drives a transfer

| Option | Verdict |
| --- | --- |
| The owner pushes, to a buffer that the reader has registered | Not built. Both state machines would track each transfer, and both would need the rule for a paused process |
| **The reader reads a leased block, one-sided** | Leases existed for shared memory, with an epoch check after the read. The owner's transfer process needs no state from its node, and one pinning rule remains: the reader's target |

The price is a second round trip before the first byte. Parts up to 64 KiB therefore still travel in the answer itself, and a
cluster that moves only those starts no transfer process.

Data connections share the node's port, which passes their sockets on. A second port would have changed every firewall rule.

## Threads lost to one thread per process

The first version had one process per four cores, and a blocking thread per connection. The cipher, the codec and the sockets
all release the GIL, and a prototype with four threads had scaled. Between two quiet hosts it did well: 6.0 GB/s, and M6 in
5.7 s. On 16 machines it made M1 **twice as slow** as the old path: 7.6 s against 3.7 s.

My first guess was packet loss, from 15 connections with 8 MiB of credit each. A credit of 512 KiB changed nothing. A profile
showed 30 threads handing over the GIL: 42% of the samples were context switches and wake-ups, and 13% the cipher and the codec.
Four threads that encrypt records of 32 KiB show the same on one host: 0.79 CPU-s/GB, against 0.14 for one thread.

| On 16 machines | M1, s | Its shuffle, s | CPU of one node's transfer processes during a profile of two jobs, s |
| --- | --- | --- | --- |
| Threads (commit "Move pulls, copies, repairs and gathers onto data connections") | 7.6 | 3.7 | |
| With shared leases and grouped requests | 4.9 to 6.7 | 2.2 to 3.4 | 8.9, in 20 s |
| One thread per process, one process per core | 3.3 to 4.2 | 1.0 to 1.3 | 2.6, in 16 s |

`SO_RCVLOWAT` came with the last step, so that a process wakes once per record. Its own gain was not measured.

## The cost per part

M6's shuffle has 15,000 parts of 260 KB, and each took a Pull, a Lease and a Release. A lease covers its whole block, so all
parts of one block now share one. Up to 16 regions share a request, and the end of a chunk shares a system call with its last
record. For a shuffle of 1 GB, the CPU time of the two nodes' loops fell from 0.25 to 0.37 s to 0.16 s, on a loaded host.

Grouping by source block would have been simpler, but then no consumer could start before nearly all bytes had arrived. Reads
keep the order of their requests instead, in a heap per peer.

## Records against TLS

Both ran in the same single-threaded processes. The TLS version is the commit "Try TLS on data connections". Replication between
two hosts of 2 cores on a loaded machine, in turn, three runs each:

| | GB/s | CPU-s/GB, both ends |
| --- | --- | --- |
| Plain TCP | 2.4 to 3.5 | 0.70 to 1.04 |
| TLS 1.3 through `ssl` | 0.96, 1.17, 1.02 | 3.23, 3.18, 3.28 |
| **AES-GCM records** | 2.10, 2.03, 1.91 | 1.71, 1.64, 1.66 |

`ssl` returns at most 16 KiB per call, and each connection would also pay a handshake of 2 to 10 ms. The records' key comes
from a lease on the authenticated control connection, so their handshake has no asymmetric operation.

## Compression

The old rule compressed until 64 MiB had been sent without a wait. A busy receiver causes waits too, so it compressed on
loopback. The rule is now a decaying maximum of the kernel's delivery rate for the connection, against 500 MB/s.

| Link | Wire bytes per array byte, temperatures |
| --- | --- |
| Loopback, old rule | 0.75 to 0.88 |
| Loopback, new rule | 0.99 to 1.00 |
| 200 MB/s, new rule | 0.62 |

On 16 machines M1 takes 6.2 s without compression. Shuffling by the real item size, instead of 8, took its traffic from 4.7 to
3.8 GB. Never skipping a record after an incompressible one saved another 3%, so the skip fell from 15 records to 3.

## Distance to the roofline

Quiet, `host_transfers --mebibytes-per-core 128`. The old figures for 16 cores and for M6 are from an earlier series.

| Cores per host | Transfer | 9fe0683, GB/s (CPU-s/GB) | Now | Plain TCP |
| --- | --- | --- | --- | --- |
| 1 | Replication | 0.66 to 0.73 (2.9) | 1.26 to 1.59 (1.5) | 1.5 to 2.1 (0.76) |
| 4 | Replication | 0.67 to 0.81 (3.0) | 4.1 to 5.1 (1.4) | 6.9 to 8.8 (0.68) |
| 16 | Replication | 0.78 to 0.88 (2.5) | 11.3 to 11.4 (2.1) | 15.7 to 16.4 (1.27) |
| 1 | Shuffle, with its tasks | 0.50 to 0.52 (3.8) | 0.85 to 0.91 (2.1) | |
| 4 | Shuffle, with its tasks | 0.63 to 0.75 (3.2) | 2.2 to 2.4 (2.4) | |
| 16 | Shuffle, with its tasks | 0.68 to 0.81 (3.3) | 4.8 to 5.0 (4.5) | |
| 16 | Gather | 0.56 to 0.60 (3.3) | 1.0 to 1.1 (1.9) | |
| 16 | Upload | 0.69 to 0.71 (3.1) | 0.46 to 0.70 (5.4) | |

| M6 (`two_hosts --cores 32`) | Seconds |
| --- | --- |
| 9fe0683 | 11.93, 10.69, 10.87 |
| Threads | 5.49, 5.72, 5.74 |
| Now | 4.43, 4.52, 4.55; first runs 8.22, 5.03, 5.29 |
| Now, with shared memory | 4.22, 4.16, 4.29 |
| Pipelined Dask, unencrypted, one copy | 6.17, 5.17, 5.64 |

Two hosts cost 1.07 times the shared-memory run, which meets that half of M6. The other half, twice Dask's speed, is missed at
1.25x, and transfers cannot close it: the job takes 4.2 s without any. The aim of 1.3 CPU-s/GB is missed too. Plain TCP takes
0.7 to 1.3, and encryption and decryption add 0.3 on data in the cache. The threaded version replicated at 6.0 GB/s and gathered
at 1.5 GB/s; a gather now has one thread. With 16 cores an upload puts 1.9 bytes on the wire per byte, against about 1 before;
I have not found out why. Uploads and gathers have since moved to [threads of the client](#uploads-and-results).

On 16 machines, plain TCP (`machines plain-tcp`) takes 0.5 s for the shuffle's 120 MB per node. It takes 1.3 s for the last copy
of a node that has only ocean cells: 225 MB to 8 peers. With 1.15 s of computing, the sum is 3.0 s, against 3.3 to 4.4 s. Eight
times the connections, four times the credit and records of 1 MiB changed nothing beyond the noise. In turn with 9fe0683
on those machines, M1 took 4.0 s (3.8 to 4.3) against 3.8 s, and its first run 4.7 s against 6.3 s: where the link is the limit,
only the first run gains. The next step is to place blocks so that no node holds only ocean cells; the mean node copies half as much.
That diagnosis was wrong: the time went to retransmission timeouts, and placement would gain about 0.1 s ([packet-loss.md](packet-loss.md)).

## Costs

| What | Before | After |
| --- | --- | --- |
| Sockets per node after a direct shuffle among 48 hosts | 53 | 145 |
| CPU of that first shuffle, with TLS handshakes, on a loaded host | 36 s | 68 s |
| CPU of the next two | 6.1 s, 7.3 s | 6.4 s, 4.8 s |
| Private memory per node afterwards | 57 MiB | 57 MiB |
| Private memory of a busy transfer process | | 16 MiB |

## Uploads and results

Uploads, and the results of `ro.map`, were the last array bytes on the control connections. With them went `send_bulk`, its credit
and its compression. Figures are from a virtual machine of 8 cores whose speed varied twofold between runs, three series in turn.

| Problem | Options | Choice |
| --- | --- | --- |
| The client does not listen, so a node cannot read from it | A push, with a second rule for pinned targets; or the client dials when the node asks | It dials. The read is then the same as any other. Uploads: 0.53 to 0.67 GB/s before, 0.89 to 2.79 after |
| When does a lease on the client's array end? | A release message; or with the array | With the array, which never changes and which the driver keeps for a replay anyway |
| A result has no size until its task ends, so it is no block | Fetch after the launch retires, and rerun lost items; or keep the launch open until the client has read | Keep it open, so that the ordinary replay covers a node loss |

A node cannot probe its route to the client, so an upload over a link that had broken first waited 8.6 to 10.2 s. The node now ends
a silent connection after the stall time, and the client's next dial probes: 2.1 to 3.8 s.

`ro.map` with 64 results of 4 MB, on 2 nodes of 2 executors, on a loaded host:

| Step | Seconds, after the first two runs | CPU of one node's loop |
| --- | --- | --- |
| In reports | 1.04 to 1.20 | 0.55 |
| Leased | 0.80 to 0.93 | 0.24 |
| Large buffers beside the pickle, loaded without a copy; large allocations of a node leave its heap | 0.64 to 0.69 | 0.37 |
| As attachments from the executor, into a NumPy array | 0.64 to 0.81 | 0.52 |
| Into small pages | 0.35 to 0.47 | 0.17 |

On a quiet machine with 16 executors it now takes 0.26 to 0.30 s, and Dask 0.29 to 0.34 s.

NumPy requests huge pages, which this machine's host had often taken back ([arena-page-faults.md](arena-page-faults.md)). The
loop still receives a result from its executor, in one copy by the kernel. A result of a stolen subtask, or one that migrates,
still travels in a message; only slow tasks have those.

The joining and hashing of a split block run on threads of the node, not in a transfer process, since the block never leaves the
arena. When a split block is cancelled, the loop waits for those jobs: the replay may ask for the tiles at once.

## A shuffle's parts in the output block

A remote part that is one range of its consumer's output is decrypted there. The task then assigns that range to itself, which
NumPy skips, so a task that runs again with another buffer needs no special case. The first part allocates the block, not the
admission, because the source stage may still need that memory. Quiet, medians of six rounds:

| Cores per host | Shuffle before, GB/s (CPU-s/GB) | After | Of which executors |
| --- | --- | --- | --- |
| 4, two series | 2.21, 2.48 (2.39, 2.12) | 2.41, 2.53 (2.20, 2.03) | 0.44 to 0.30 |
| 16 | 4.55 (4.79) | 5.41 (3.99) | 1.25 to 0.82 |

Records of 1 MiB gained up to 15% with 4 cores and lost 10% with 16, so they stay at 512 KiB. In a profile of replication the cipher
has 30% of the samples, the kernel's copies 9%, and the interpreter's main loop 12%. The cost per GB doubles from 4 to 16 cores per
host as plain TCP's does, because the machine is [bound by its memory](../measurements/main-job-on-32-cores.md).

## Not built

- **Faulting pages in ahead of their use**, and **starting the last copy while its launch runs**: see
  [main-job-on-32-cores.md](../measurements/main-job-on-32-cores.md).
- **Gathering into the result array.** A gather still assembles its parts in a second copy, and so touches twice its size.

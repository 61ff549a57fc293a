# Checking links before and after an eviction

This is now the last resort, for links around which [no route exists](link-relays.md).

## Problem

The leader judged links by reports alone: the second failure of a pair within 60 s evicted one end, which returned after a
quarantine. Two things went wrong.

- A node that could dial but not be dialled stalled the cluster for 16 s (two link timeouts) after every return.
- After a partition healed, the two ends noticed the same dead connection in different epochs. That counted as two
  failures, and evicted a healthy node.

## Decision

A report describes the past, so the leader now asks for present evidence: it has one process ping another
(`coordinator/link_monitor.py`). The stall under the inbound partition is one of 11 to 13 s: 8 s for TCP, up to 1.5 s for the retry
of the connection, 2 s for the check and up to 1 s for the heartbeats that confirm it.

| Rule | Reason |
| --- | --- |
| The epoch does not wait for the check | Most reports are transient |
| A check fails only once both ends have answered the leader after its timeout | A pause must not look like a broken link |
| The driver pings both ends too | A node that can dial repairs the link with its own ping, which hides the fault until the next new peer. Nobody can dial the driver, so its ping always tests the inbound direction |
| A second report by the same end, after a passed check, still evicts | A link can pass small packets and drop large ones |
| An evicted node joins only after its former counterparts and the driver have reached it | One stall per partition |
| A new node joins only after some member has reached it | A firewalled port is a common mistake, and cost a stall too |

Longer quarantines were rejected: they reduce the stalls but also delay the return after a repair.

In 4 of 62 partitions under load the stall was 21 s instead of 13. Only the node had noticed that its link to the driver
was dead. Its report names no suspect and started no check, so the driver needed a link timeout of its own in the next epoch.
Every reporter is now checked by the driver. In 54 further partitions the median was 13.2 s and the worst 13.7 s; one was two
stalls of 8.1 and 5.5 s with a commit between them. The first version of this change would have evicted up to eight healthy nodes of a
large cluster whose driver was cut off, so these reports also count as evidence against the driver.

A node that cannot dial, but can be dialled, may still cost two stalls. With one failed link there is no evidence against
either end, and the receiver is evicted first.

## Full disks

A coordinator used to exit on a failed write, and three on one full disk ended the cluster. It now retries by writing a
new file from the synced prefix, because the page cache after a failed sync cannot be trusted. Retrying alone would
have turned the error into a hang, since heartbeats are answered without a write. So the replica also ignores its peers
meanwhile, and the client sees the usual loss of the quorum.

# A second request beside a task that waits for an object store

## Problem

On 466 machines of one core, the write of 90 GB took 56 s, and half of the machines had finished after 21 s. The activity logs show that a running task sent about
10 MB/s whether 80% or 6% of the machines were writing, with its core idle. So the tail was bound by the latency of one task per machine, and not by the store's rate.
A machine with only ocean tiles writes up to twice the median's bytes.

## Decision

Once a writer, or a stage that only reads, has talked to an object store for 1 s, the node starts another such task in a spare slot. There is one spare slot per executor.
Its process counts among the [clients of the store](../../docs/operations/storage.md#temporaries-of-tasks), and its temporaries like any task's. A store that answers within 1 s starts no process.

| Option | Verdict |
| --- | --- |
| Three or more tasks per executor | Not built. While the store is saturated they only lengthen each request, towards the read timeout of s3fs, 15 s |
| A spare slot only beside a task that is slower than the stage's mean | Not built. It helps after a stalled request, and not a machine with more bytes |
| Idle machines steal the tasks | A task with effects cannot move |
| Any task may take a spare slot | Its process would not be counted, and computing would compete for the core |

## Gain

`beyond_memory --systems reorder --version array --cores 2 --steps 480 --grid 361 480 --tile-bytes 24000000 --memory 12 --minio PATH --latency 0.05 --connection-rate 3`
has the same limit per connection. One verified run each, on a loaded machine: the write took 30.7 s before and 19.1 s after, and the job 38.1 and 25.9 s.
Both took 46 CPU-s per GB. If the store's total rate is the limit, there is no gain.

A spare executor keeps no decoded chunks, and no free heap memory once it is idle, because `memory_limit` has no share for either.

On 233 machines with a slower store, at cd6a688a, a machine ran 1.4 to 1.7 tasks at once. Once a tenth of that remained, the write ended within about 6 s, against
20 s in the run on 466 machines. Those are different clusters, so this does not measure the change.

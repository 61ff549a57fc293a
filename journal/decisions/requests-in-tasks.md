# Tasks send the requests of a large publication

## Problem

On [467 machines](../measurements/where-the-time-goes.md) the cluster was idle for 8 s while the client completed 3,042 uploads, and for 18 s on another cluster.
The client's work grew with the chunks, at about 1 ms of CPU for a completion and 1.6 ms for a copy. It also listed the uploads, listed one manifest per task twice,
and deleted the manifests. For 470,000 chunks that is about seven minutes.

## Options

| Option | Result |
| --- | --- |
| Tasks send the requests after the commit, and the client sends what they have not confirmed (chosen) | Below |
| A cheaper HTTP client in the client | Not built. A bare socket needs 0.15 ms, which is still over a minute, through one gateway |
| Complete each upload while other tasks still write | Not built. It is the only way to hide the store's own rate, but a failed write would have created objects, and the lock would be held for the whole write |
| No manifests | Not built. The uploads of a killed client could then not be told from another program's |
| Repeat a slow part on a second connection | Not built. While the store is saturated a part typically takes about 5 s (930 streams share 3 GB/s), so a threshold below the timeout of 15 s would add much load. It needs a trial on separate machines |

The earlier objection was that such a launch runs under the lock, where a `ClusterError` can be neither raised nor dropped. It can be dropped if the launch is the only
uncommitted one, because its rollback then undoes nothing of the program. So `send_in_tasks` launches only then, hides every error, and gives up after 60 s.
The plan and its steps are unchanged. A task is one more client that runs a step, and each step was already harmless when late or repeated.
Tasks therefore send only completions, copies by the server, deletions of staged objects and reads of versions. A request that needs an announcement stays with the client.

A launch has at most 16,384 keys in 32 tasks, which bounds the requests in flight and those that a node's loss repeats. Each task gets its keys as an operand, because a
kernel is sent to every node. The launch runs like a writer, so no backup repeats a copy that is still in progress.

## Gain

`python -m benchmarks.store_metadata --nodes 4 --executors 4` on a quiet 32-core AMD EPYC, 52635c15 and 2f968c5d alternately. The tables omit the tasks that encode the chunks.
The model answers after 20 ms and costs little. SeaweedFS 4.18 ran in one process of 8 threads. "Alone" is the time without a launch.

| Store | Step | Before, s, all alone | After, s | Of that alone | Client's CPU-s, medians |
| --- | --- | --- | --- | --- | --- |
| Model | Open 12,000 | 1.05, 1.14, 0.99 | 0.86, 0.76, 0.68 | All | 1.03 to 0.72 |
| | Create 3,050 | 2.83, 2.65, 2.82 | 1.09, 1.10, 1.01 | 0.58, 0.72, 0.70 | 2.97 to 0.28 |
| | Replace 3,050 | 5.34, 5.75, 5.19 | 1.70, 1.67, 1.42 | 1.34, 1.42, 1.26 | 4.89 to 0.65 |
| SeaweedFS | Open 12,000 | 1.85, 1.78, 1.72 | 1.36, 1.18, 1.28 | All | 0.92 to 0.78 |
| | Create 3,050 | 6.06, 5.85, 5.25 | 1.21, 1.13, 1.55 | 0.60, 0.57, 0.80 | 3.90 to 0.30 |
| | Replace 3,050 | 8.08, 7.08, 8.76 | 2.00, 1.87, 2.05 | 1.37, 1.30, 1.43 | 5.57 to 0.74 |

With `--fabricate --executors 6`, where each chunk has two parts and its own manifest as in the main job, and 24a09ee6 as the later commit.
The model is one Python process, whose rate is part of these times.

| Step | Before, s, all alone | After, s | Of that alone |
| --- | --- | --- | --- |
| Open 120,000 | 5.9, 5.8, 6.0 | 3.4, 3.5, 3.0 | All |
| Create 30,000 | 26.2, 26.6, 25.6 | 6.3, 5.7, 6.0 | 2.7, 2.5, 2.6 |
| Open 350,000, one run | Not run | 8.6 | All |
| Create 470,000, one run | About 400, in proportion | 101 | 37 |

So the client alone now works for about 2 s of the main job on one machine's network, and for 6 s with ten times the objects. The second misses the target of 5% of a job of a minute.

Each change by itself, from single runs on a loaded machine:

| Change | Its gain |
| --- | --- |
| The check of conditional writes makes its two creations in sequence, once per bucket | 2.0 to 2.6 s became 0.2 to 0.3 s for each new store on SeaweedFS, where the second of two concurrent writes waits for a lock. It costs a first write one round trip |
| Tasks complete the uploads | 2.5 to 3.6 CPU-s of the client became 0.1 s for 3,000 chunks |
| A large new store does not confirm its uploads, because a plan that lacks one is undone | 0.3 s on SeaweedFS and 5.6 s on MinIO, which needs a request for each |
| The listing of a replaced root also supplies the write's own objects, in ranges | 470 sequential requests at 470,000 tasks |
| [Short batches of deletions](../bugs/deletion-batch-outlasts-timeout.md) | A hang |
| [Exact key ranges](concurrent-listings.md#exact-ranges) | See there |

## Requests

Of the client and the tasks together, against the model. The checks that were added since bf7591fc cost an opening and a new store no request.

| Call | bf7591fc | 52635c15 | Now |
| --- | --- | --- | --- |
| Open 32 chunks | 11 | 11 | 11 |
| Open 12,000 chunks | 25, of which 13 in sequence | 31 | 139, nearly all concurrent |
| Create 32 chunks | 136 | 136 | 134 |
| Replace 32 chunks | 139 | 105 | 108 |
| Create 3,050 chunks | 9,196 | 9,196 | 9,191 |
| Replace 3,050 chunks | 9,213 | 6,171 | 6,603 |

A replacement has needed fewer requests since it is staged and copied, but its copies took the client 1.5 times as long as completions. That is regained. The service still copies every byte.

## What went wrong

- The first stage was per tile, which makes a kernel the user's. Capturing the program's settings for it took 2.6 s, and the launch was slower than the client.
- `has_uncommitted_launches` lags behind the queued commands, so the first version hid the error of another thread's deferred launch. A test found it.
- A completion was assumed to be atomic. [On MinIO it is not](../bugs/crash-destroys-upload.md).
- Cancelling does not end a launch that has finished and cannot commit. With no node left, the client waited 30 s.

## What stands in the way

- **The store's own rate.** SeaweedFS's metadata server needs 1.1 to 1.9 CPU-ms for a completion, 0.9 for a deletion and 0.2 to 0.35 for a listed key such as `c/T/0/0`. With four cores,
  ten times the main job's objects take at least 6 s to list and 15 s to publish, whoever asks. That is over 5% of a job of a minute.
- **The client's CPU.** It needs 25 µs for a listed key and 50 µs for a published chunk, half of which is the listing of the manifests. That listing only finds those of repeated tasks, and could follow the deletion of the others.
- **The opening cannot overlap the first reads.** A chunk that is removed before the listing reaches it looks like one that never existed, and would be read as the fill value.
- **A replacement first lists the old store in one range,** because it has not read the old metadata yet. A recovery by another client uses no tasks.

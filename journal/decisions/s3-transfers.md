# Requests to S3, and scratch on it

## Problem

With the archive, the output and scratch on MinIO, the main job took 125 CPU-s per GB, and the server 62 more. The first profile
(1.04 GB, 72 tiles of 16 MB, memory of half the data, two hosts of two cores) showed three causes:

- The job moved 26.5 times its data, in 17,000 requests. The twelve monthly means each read the whole array, because their rows
  were less than 1 MB apart.
- aiobotocore took 2.4 ms per request. It copied a body four times, and hashed an upload with both SHA-256 and CRC-32.
- A user's function is confined and cannot open a connection. An earlier stage stored its input in buffers, in 23 passes of
  three tiles with a barrier after each, and a third of the filter's input then moved between the nodes.

On 16 machines the client also took 5 to 9 s to publish 840 chunks, while the cluster was idle.

All figures here are from four cores of a machine with a load of 20 to 45 on 32, single runs unless stated. Counts are exact, and
CPU times vary by about a fifth.

## The exchange of a request

CPU milliseconds of the client per request to MinIO, with 16 requests in flight and a signature that is already known:

| Client | 4 KB | 512 KB | Decision |
| --- | --- | --- | --- |
| s3fs, with signing | 2.3 | 2.5 | Kept for small control requests, and to repeat any request that fails |
| urllib3 (commit a454e50e) | 0.83 | 1.31 | It has no `readinto` without a copy |
| obstore, with signing | 0.31 | 0.60 | Each option of s3fs would need a translation, and it cannot complete another process's upload |
| `http.client` | 0.43 | 0.58 | Chosen. It receives into the target buffer |
| A bare socket | 0.15 | 0.26 | It needs its own parser, and the server takes about 2 ms per request anyway |

| CPU-s per GB, objects of 32 MB | s3fs | Now |
| --- | --- | --- |
| Conditional create | 2.63 | 0.43 |
| Read | 1.16 | 0.41 |
| Conditional create, TLS | 1.67 | 0.86 |
| Read, TLS | 2.76 | 1.29 |

The comparison after a conditional create costs nothing: it runs only if the object exists.

**botocore builds one request per method and bucket, every two minutes, and it is never sent.** That template has the effect of every
option and credential. The other requests replace its key, query and checksum and are signed again. A template is used only if our
signer reproduces botocore's signature of it. Letting botocore build each request cost 1.0 ms, which left a first read of an object as
slow as before (2.1 ms). Presigned URLs were not tried: a bucket policy can refuse them.

**Anything but plain success is repeated through s3fs,** which keeps its retries, redirects and error messages. A proxy, a client
certificate, `verify=False` and a user's `session=` always use s3fs. Without TLS an upload's signature now covers its CRC-32 and not
its SHA-256, unless `payload_signing_enabled` is set.

Ranges are split at 8 MB and chunks at 16 MB, because one connection to S3 moves about 90 MB/s. That figure is Amazon's, not ours.

## Publication

No chunk is copied on S3: the client confirms and completes one upload per chunk. With 64 or more, it now does that in threads.

| Seconds for 1,000 chunks | Before | Now | Client's CPU now |
| --- | --- | --- | --- |
| SeaweedFS 4.18 | 2.03 | 0.95 | 0.56 |
| MinIO, which needs a request per chunk to confirm | 3.98 | 1.36 | 1.28 |

| Option | Why not |
| --- | --- |
| Tasks complete the uploads | It would scale with the nodes. But a launch would run after the decision and under the lock, where a `ClusterError` can neither be raised (the write is applied) nor dropped. [Built later](requests-in-tasks.md) |
| Write a new array in place | See [the protocol](object-store-publication.md): a late task could add a chunk to a later store |

## Functions that read scratch

| Option | Result |
| --- | --- |
| Buffers (before) | 161 stages per launch. The job took 48.1 s with 20 ms of latency, and moved 482 MB between the nodes |
| Run a function that is proved stateless in an unconfined executor | Most functions are not provably so. Not built |
| A child of the executor makes the requests (chosen) | 69 stages, 41.7 s and 34 MB. Scratch on an object store is now planned like a directory |

The child is forked after the setup functions and before the confinement, and only for a task that reads such scratch. It receives
compressed pages into 16 MB of shared memory. Its death ends the executor, which is a crash and not an error of the task.
[Relays of the node](scratch-relays.md) have since replaced it.

## Each change's gain

| State | CPU-s/GB | Bytes moved | Requests |
| --- | --- | --- | --- |
| Before, under a profiler | 127 | 26.5x | 17,600 |
| Bodies bypass aiobotocore | 92 | 26.5x | 17,900 |
| [Compressed pages](../measurements/scratch.md), with their tables | 87 | 12.4x | 19,300 |
| `http.client` and concurrent parts | 89 | 12.4x | 19,300 |
| Templates; reductions share a pass; writers have their own slots. No commit after each step | 82 | 7.0x | 9,700 |
| The child reads scratch | 75 | 7.2x | 9,900 |
| The same job with scratch in a directory | 41 | | |

These are first runs, which include about 15 CPU-s of imports and first page faults. `http.client` gained nothing that this job can show.

## Verified runs

`benchmarks.beyond_memory --cores 4 --grid 361 720 --minio PATH` (1.04 GB, arrays), with MinIO on the same cores. The machine was loaded, and
only `reorder` and Dask alternated. "Before" is commit 49ff846a, so the gains include all other changes since then.

| Setting | System | Seconds | CPU-s/GB |
| --- | --- | --- | --- |
| `--scratch s3 --memory 0.5`, tiles of 16 MB | Before, one first run with `--sync-steps` | 66.3 | 125 |
| | Now: the first run, and two more | 33.7, 28.3, 28.4 | 55 (median) |
| M8: `--latency 0.02 --connection-rate 90`, tiles of 32 MB, after a warm-up | Before | 11.3, 11.2, 10.8 | 27.0 |
| | Now | 9.3, 9.6, 10.2 | 22.6 |
| | Dask, tasks, compressed | 11.3, 11.7, 11.3 | 26.0 |
| | Dask, P2P, compressed | 11.1, 11.6, 12.0 | 25.8 |

M8 is 1.17 times as fast as Dask, and misses its target of 2. The writes take 3.5 of its 9.6 s.

`benchmarks.checkpoints --s3 --minio PATH --latency 0.02` on the same data, as medians of three: a checkpoint takes 1.71 s and 4.5 CPU-s (1.86 and 5.8
before), and `to_zarr` 2.52 s. Restoring and summing it takes 1.56 s (1.45 before), and the same from Zarr 1.17 s. After a change of 1% a
checkpoint writes about 1% of the bytes, but takes 1.9 to 2.1 s (1.6 to 1.7 before), because it reads the pages that it reuses.

## Wrong guesses

- A forked process dropped the connections of its parent. The finalizer of a socket makes a system call that ends a confined fork, so after one large
  publication no launches shared a pass, and a second run of the job took 44.6 s instead of 28.3. The fork now keeps them unused.
- A shuffle had no merge level if a tile exceeded half of an executor's memory, although a merged object is smaller than a tile. On 16
  machines with 118 MB per executor, one pass over 50 GB then took 180 s. By arithmetic, its plan had about 2 million fragments, and now has 47,000.
- One malloc arena for all threads was expected to remove much of the excess memory. It saved 12 MB of 129 per process, and was dropped.
- Storing the faces of an object together did not lower the requests of the stencil on small fragments (3,340 for 3,440), where
  the gaps had already been bridged. It was kept for large fragments, whose halo needs at most five runs of pages instead of nine.

## What stands in the way

- **Requests per fragment.** A reduction makes one, and the stencil 4.2. Storing each halo beside the fragment that needs it would give one
  for an interior tile. MinIO spends about 2 ms on each, 30 of the 110 CPU-s of a run.
- **A task does not compute while it reads.** Only uploads overlap computing. Prefetching needs the next task's region in the child.
- **Memory.** Each executor can have three processes with s3fs: the child, a writer, and the unconfined executor. Each holds about 55 MB.
  A node with two executors and a limit of 247 MiB peaked at 666 MiB, and at 446 MiB with scratch in a directory and the same S3 archive and output.
- **The client completes every chunk.** 470,000 chunks would take at least 260 s of its CPU.
- **The second copy of a result that fits** crosses the network before its write is published, as P4 demands. The written store cannot
  replace it, because the user may change that.

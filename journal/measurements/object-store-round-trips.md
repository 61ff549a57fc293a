# Round trips of the main job on S3

**Problem.** With 50 ms of added latency on 16 cores, the main job took 3.00 s and pipelined Dask 2.91 s. A timeline of every
request of every process showed 35 round trips in sequence, of about 58 ms each: 3 to open, 4 to read, 12 for the first write and 16
for the second. The [protocol](../decisions/object-store-publication.md) needs 11 per write. The rest came from writing into a group.
Waiting for a commit, which was suspected, took 1 ms per write.

## Changes

Each gain is the length of that phase in the timelines before and after, one to four runs each, on a host with a load of 14 to 26.
The round trips are exact, and the milliseconds are not.

| Change | Round trips saved | Phase, in ms |
| --- | --- | --- |
| `to_zarr` reads its node, its parents and the old versions with its first requests | 5, in a store that has entries | 410 to 87, with the next row |
| A process tests once per S3 store that the condition of a write is enforced. MinIO delays the loser of two creations | 0 | Up to 33 of the above |
| The staged objects are removed while the plan is marked as applied | 1 per write | 120 to 59 |
| A new parent group is published with the chunks | 1 per level | 178 to 116 |
| `from_zarr` lists while it reads the metadata | 1 | 202 to 155 |
| A remote source is read for a shuffle in one wave, not four. The requests of a block are concurrent | 3 | 373 to 260 |
| A listing of uploads that has omitted all of them is not repeated, and the lock is requested first | 0 | 191 and 286 to 177, within the noise |

The third row changes the protocol. If the removal succeeds and the mark does not, the plan is committed and its sources are gone.
So the plan holds a digest of each object that the client staged, and a client that repeats it accepts a destination with that digest.
The removal still follows every copy, and the lock is still released only after both the mark and the removal. A plan that copies
chunks of tasks has no digests for them, and keeps the two steps in sequence.

The reads that moved earlier are validated under the lock as before. They are discarded if the first requests find a lock.

## Rejected

| Option | Why not |
| --- | --- |
| Yield to the event loop between the requests of a batch, so that the first are sent sooner (tried) | 32 completions took 127 ms instead of 105. Signing costs 1.1 ms per request, and the batch ends with its last one |
| Take the lock while the tasks run (1 round trip) | Readers and other writers would wait for tasks of unknown length, and for two minutes after a crash during them |
| Start the tasks before the first reads (1) | A write to an existing store would compute and upload before it raises `FileExistsError` |
| Clean up after the return (2) | A finished store would hold a lock, and a program that exits would leave it for two minutes |
| Publish metadata as an upload, which needs no removal before the unlock (1) | Not tried. It is the next step, for S3 only |

## Result

`object_store --rounds 3 --minio PATH` (250 MB, MinIO on the same cores, 50 ms added, results verified) on a 32-core AMD EPYC virtual
machine. Its processors waited for their host for a fifth to a half of their CPU time, so all systems are slower than in the earlier entry.

| Cores, nodes | Before | `reorder` | Precise Dask | Pipelined Dask | Against pipelined |
| --- | --- | --- | --- | --- | --- |
| 16, 4 | 3.10 s (2.94 to 3.85) | 2.69 s (2.47 to 2.79) | 4.17 s | 3.22 s (2.96 to 3.34) | 1.20x |
| 4, 2 | Not run | 3.45 s (3.41 to 4.11) | 6.32 and 8.08 s | 5.80 and 5.96 s | 1.7x |

"Before" ran as its own series just before. The series on 4 cores reached a time limit in its third round, so Dask has two runs there.
A complete series on 4 cores of a loaded host (load 37 to 44) gave 3.96 s (3.56 to 4.82), precise Dask 7.50 s and pipelined Dask
6.77 s (6.33 to 6.87), which is 1.71x.

`file_features --size small --feature s3/array --cores 4 --nodes 2`, as `reorder` / Dask: read 0.20 / 0.41 s (0.27 s before), write
0.85 / 0.84 s (0.95 s before). The small write is level with Dask, and not faster.

Ten round trips remain per write. The writes still take 1.7 of the 2.7 s.

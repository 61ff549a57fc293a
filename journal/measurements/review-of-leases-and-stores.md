# Review of directory leases, caches, updates of stores and job replacement

The machine had a load average of 40 on 32 cores, so times are approximate. No NFS, Lustre, PBS, Slurm federation or Amazon service was run.
The kernel did not mount an ext4 image with project quotas, so 8b11e6a9 was only read, as were the changes for NFS, PBS and federations.

## Leases

| Trial | Result |
| --- | --- |
| A start on a full tmpfs | **Fixed.** It ran without a lease, so it could not notice a takeover. It now holds an empty lease, and writes the record once there is space |
| A takeover without free blocks or inodes | **Fixed.** It skipped the copies and removed the marker, or left the previous lease in place. It now raises, and succeeded after space was freed. A coordinator rewrites its log at each start, so it could not have voted there anyway |
| No inode for a lease | **Fixed** on a network file system, where the start now raises. On a local disk the lock suffices |
| Local locks, and file times from a clock that differs by 240 s | **Fixed.** The lease of a running cluster was taken at once. A bound of 600 s on the skew was tried first. Now every lease of another host is watched, so a start after a crash there waits 5 s. The case `backup of another host`, which required no wait, was removed from `test_holder_of_the_lock_does_not_wait_for_a_stale_lease`. `has_running_owner` watches an old lease too |
| `ESTALE` while a lease is read | Handled in a takeover. **Fixed** in `has_running_owner` |
| SIGKILL at six steps of a takeover | The marker stayed, and the next start had the right values. **Fixed:** the copy of an identity file stayed, and a paused process could have renamed it |
| A backup by hard links, then takeovers of the original | Both have the right values |
| An array in scratch, a takeover, then its drop | It is read and deleted. A directory's id does not depend on the replaced inodes |
| An ordinary restart | No segment is renamed |
| 100,000 segments | The takeover takes 4.6 s, and renews the lease meanwhile |
| The check around a write | 2.2 µs on a local disk. On a file server it is a request, which was not measured |

## Updates of S3

Seven processes, each with a cluster, wrote regions of four chunks to MinIO at the same moment, twice for each row.

| Regions | Latency | Result |
| --- | --- | --- |
| Disjoint, equal with other values, or equal with equal values, with and without versioning | 0 | 84 of 84 succeeded, and no upload remained |
| Equal, with equal values | 50 ms | 14 of 14 succeeded. The version is the ETag, so equal bytes are no conflict |
| Equal, with other values | 50 ms | **1 of 14 raised** `FileExistsError` after four attempts. The store had the values of one writer. The changelog has the step |

A function with an effect ran once per tile in every case, because its result is stored before the write. An update of an array from its own
values is applied once, too. S3 may still prefer a concurrent write of a chunk's old bytes, which the ETag does not show. That write then counts as the later one.

Seconds for 400 chunks of 64 KiB with 30 ms of latency and two executors, in alternating runs:

| Write | Before 24f1c616 | After |
| --- | --- | --- |
| A new store | 4.59, 4.07, 3.04 | 3.76, 3.63, 2.85 |
| A replacement | 4.25, 3.60, 2.88 | 3.27, 3.77, 2.79 |
| A region | 4.80, 4.22, 3.52 | 4.97, 6.32, 3.88 |

## Caches, VRTs and checkpoints

| Trial | Result |
| --- | --- |
| A warm cache of an HTTP store, online | Correct in 0.4 and now |
| The same, with the server stopped | Release 0.4 raises too, so no such program breaks. `check_files=False` lets only some openings succeed, with `zarr_format=3` and `consolidated=True`. The changelog no longer recommends it for that |
| Four threads read three nested VRTs named `.tif` and a mosaic that overflows the pool, with and without rioxarray's lock | 69 reads: right values, or `OSError` during the outage of a mask. No false error |
| Eleven references in a checkpoint during a launch: packed, time and Boolean variables in three formats, many files, and big-endian shards, after a `chdir` | All restored. A changed file fails the checkpoint, as it does on the nodes |

## A job that outlived its wall time

`test_jobs_are_replaced_while_the_program_holds_the_gil[SlurmCluster-4-4]` failed once, with 97.7 s against 93.3 s. That limit implies a startup of 10.8 s.
Its log was not available, so the phases were traced with the first two replacements delayed by 7 and 8 s.

Two jobs drain at 75 s. If their replacements join in different steps of the controller, the third drains alone. The controller then paused for
3.75 s to let queued jobs start, although the fourth was overdue and could leave. The limit allows 7.5 s for all drains, exits and that pause.

| Pause after a drain | From the end of the third job to that of the fourth |
| --- | --- |
| Half of the retry interval | 5.4 s |
| At most a quarter of the least remaining wall time (chosen) | 2.1 s |

Each is one run. The pause explains most of the excess of 4.4 s; slow drains under load are the likely rest. The test is unchanged, and passed its one run after the change.

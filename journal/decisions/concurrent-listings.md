# Listing a large array in concurrent key ranges

## Problem

On [467 machines](../measurements/where-the-time-goes.md) the client took 9 s to list an archive of 12,000 objects, and 8 s to complete 3,042 uploads.
The cluster was idle during both.

The archive is listed once, in 13 sequential pages. The client needs 0.06 ms of CPU per key, and the rest is the server's directory traversal:
a key such as `c/T/0/0` has two directories of its own. SeaweedFS lists 12,000 keys such as `T.0.0` in 1.4 s instead of 11.

## Options

| Option | Result |
| --- | --- |
| Up to 16 concurrent ranges with `StartAfter` (chosen) | Below. The boundaries are quantiles of random names from the chunk grid |
| One listing per predicted prefix, such as `c/12` | Not built. It is complete only if the prediction is, and the leading digits are unevenly distributed |
| Overlap the listing with the first launch | Not built. The versions would no longer be fixed at the opening |
| 5 ranges instead of 16 for 12,000 objects | MinIO is slower than with one range by the same quarter |

**A boundary affects only the speed.** A range ends when it lists an object that a later range has listed, and otherwise at the end of the prefix.
So the result is also complete if the service has another order or ignores `StartAfter`. After an error, such as a directory bucket's
refusal of `StartAfter`, the prefix is listed sequentially. Only the opening of an array of at least 4,000 files through s3fs uses ranges.
The listings that decide what a write removes are unchanged.

## Gain

Seconds to open an array of 16-byte objects and record their versions, with 20 ms per request. The client and the servers shared four cores
of a loaded machine. The two variants alternated, and gave equal version tables in every run.

| Server | Objects | Runs | Sequential | Ranges | Client's CPU, sequential and ranges |
| --- | --- | --- | --- | --- | --- |
| SeaweedFS 4.18 | 20 | 3 | 0.08 | 0.09 | 0.02, 0.02 |
| | 12,000 | 3 | 11.2 | 4.7 | 0.9, 1.1 |
| | 12,000, flat keys | 3 | 1.4 | 1.2 | 0.7, 1.0 |
| | 100,000 | 1 | 65.7 | 16.8 | 6.2, 7.1 |
| MinIO | 20 | 3 | 0.06 | 0.06 | 0.02, 0.02 |
| | 12,000 | 5 | 1.9 | **2.5** | 0.9, 1.0 |
| | 12,000, flat keys | 3 | 1.2 | 1.1 | 0.7, 0.9 |
| | 100,000 | 2 | 40.0 | 14.3 | 6.8, 6.3 |

MinIO is 0.5 s slower for 12,000 nested keys, with 2.5 CPU-s of the server instead of 1.8. That loss is accepted for the gain on larger arrays.
Neither Amazon's S3 nor separate machines were measured.

## Publication is unchanged

3,042 uploads of one part, single runs:

| Server | Step | Requests | Seconds | Client's CPU | Server's CPU |
| --- | --- | --- | --- | --- | --- |
| SeaweedFS, no added latency | Confirm | 1 | 0.15 | 0.09 | 0.2 |
| | Complete, 128 at a time | 3,042 | 2.76 | 1.95 | 7.1, of which the metadata server 3.7 |
| | Complete, 32 at a time | 3,042 | 2.74 | 1.83 | 7.3 |
| MinIO, 20 ms | Confirm | 3,043 | 2.44 | 2.13 | 2.2 |
| | Complete, 128 at a time | 3,042 | 3.25 | 2.36 | 3.8 |

One completion per chunk is the protocol's minimum, and more concurrency gains nothing. SeaweedFS needs 3.6 times the client's CPU time.
The HEAD request before an upload is made by the tasks, and only for an update of an existing array, so the main job has none.

## What stands in the way

The client's CPU. By extrapolation, 470,000 chunks take 33 s of it to list, and 300 s to complete on a server that is fast enough.
Only [completion by the tasks](s3-transfers.md#publication) would remove the latter.

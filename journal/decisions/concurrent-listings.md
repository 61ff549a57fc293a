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

## Exact ranges

With 16 ranges, 466 machines still waited 7 to 9 s. That store needs about 7 ms per directory, one after another, so a range of 750 keys takes 10 s whatever the load.
Narrow ranges need exact boundaries, or each overlaps the next by most of a page. The name at any index of the sorted chunk grid is now computed, and `MaxKeys` ends the
last page of a range with the first key of the next. The first pages are short, which bounds the overlap in a sparse array. There are up to 128 ranges, from 1,000 files on.
The arrays of a dataset share 512, with at least 16 each: an empty template would otherwise need 128 requests per variable.
A write lists its own objects and the replaced ones in ranges too. A handler parses the objects of a page in place of botocore, which takes 35 µs of the client's CPU per key
instead of 75 on a loaded machine.

Seconds for 12,000 nested keys, two runs on a loaded machine, with four threads per server and no added latency:

| Ranges | SeaweedFS | Its CPU-s | MinIO | Its CPU-s |
| --- | --- | --- | --- | --- |
| 1, one run | 12.3 | 20.9 | 1.2 | 1.5 |
| 16, estimated, as before | 5.3, 3.9 | 7.8 | 2.2, 2.3 | 3.4 |
| 16, exact | 1.7, 2.8 | 5.8 | 1.5, 2.9 | 2.9 |
| 48, exact | 1.5, 1.3 | 4.1 | 1.9, 3.8 | 3.6 |
| 96, exact | 1.1, 1.2 | 3.9 | **2.6, 3.6** | 4.3 |

MinIO needs more CPU time for each further range, and loses up to a second against the 16. Listing in tasks was not built: the client is not the limit
at this size, and the opening would become a launch. Validators in place of a listing cannot show that a chunk was removed.

## Publication by the client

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

[Tasks now send these requests](requests-in-tasks.md).

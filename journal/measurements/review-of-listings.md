# Review of concurrent listings, and the cost of `unique`

## Key ranges

The [merge](../decisions/concurrent-listings.md) assumes only that a listing with `StartAfter` is a suffix of the service's order.
A range ends at the first object of a range with a greater index, so each chain of ranges reaches the end of the prefix.
An omitted key gives no fill value, because the reader requests it and raises `SourceChangedError`. The mechanism is unchanged.

| Test | MinIO | SeaweedFS 4.18 |
| --- | --- | --- |
| Sparse arrays in pages of 1 to 1,000 keys, with chosen and random boundaries: both formats and separators, shards, sibling prefixes, foreign keys, non-ASCII names, the root of a bucket | 896 listings, all complete | 752 listings. 25 were incomplete, all after deletions, and so was the sequential listing each time |
| Dense arrays of 4,200 and 4,500 chunks | Complete | Complete |
| Their values after the deletion of 40% or more of the chunks | Equal to NumPy | Equal to NumPy, half a minute later |
| The first key of each range is deleted, and others are added and rewritten, during the listing | Every remaining old key is listed | The same |
| Half of the requests with `StartAfter` raise an injected `OSError` | Equal to NumPy | The same |
| SIGINT during the ranges | Raised within 0.1 s, with no task left | The same |
| A chunk is rewritten after the opening | `SourceChangedError` | The same |
| obstore, which uses no ranges | Not run | Equal to NumPy |

## SeaweedFS omits keys after deletions

Version 4.18 requests a bounded number of entries per directory, and empty subdirectories count towards it
([fixed upstream](https://github.com/seaweedfs/seaweedfs/pull/10280)). It removed them after about 10 s here.
Keys that were missing from the first listings after deletions from 4,200 chunks:

| Keys | Deleted | Remaining | Sequential | Chosen boundaries | Random boundaries, at most |
| --- | --- | --- | --- | --- | --- |
| `c/T/0` | 2% | 4,103 | 3,130 | 0 | 1,225 |
| `c/T/0` | 40% | 2,566 | 1,960 | 0 | 690 |
| `c/T/0/0` | 40% | 2,560 | 1,960 | 0 | 0 |

`s3fs.find` omitted as many keys as the sequential listing in the first two cases.

**An overwrite then leaves old chunks, without an error.** It removes only the objects that it has listed, and uses no ranges. After the deletion of 65 of
1,300 chunks, `to_zarr(mode="w", group="g")` of fill values left 284 old values, in both runs. At the root of the store its two listings differed, so it raised
`FileExistsError` in all four runs.

This is open. One HEAD request per fill chunk that the listing lacks would find them. The client would send those under the lock, in every overwrite of a sparse array on every service.

## `unique` far beyond the capacity

Distinct values take the [bucket sort](../decisions/large-sorts-and-products.md#sorts). Each bucket reads the whole operand, and the number of buckets is proportional
to its size, so the work is quadratic. `unique` evaluates the sort at its line to count the result, and again for each consumer.

Float64 from Zarr, a capacity of 23 KB, blocks of 512 elements and two executors. Single runs on a loaded machine, all equal to NumPy:

| Size over capacity | Reads of the array at the line | Reads in `compute()` | Seconds | Release 0.4: reads | Release 0.4: seconds |
| --- | --- | --- | --- | --- | --- |
| 2 | 125 | 44 | 1.0 | 125 and 44 | 1.0 |
| 8 | 428 | 136 | 5.0 | 430 and 136 | 5.0 |
| 17 | 907 | 281 | 24.7 | 907 and 281 | 25.0 |

With a capacity of 16 MiB and blocks of 32,768 elements, the line read the array 42 times at twice the capacity, and 82 times at four times.
A cost that is not quadratic needs one pass that distributes the buckets to storage outside the capacity. That was not built.

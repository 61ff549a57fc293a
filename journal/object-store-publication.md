# Publication in an object store

**Problem.** The first protocol lost stores in five reproduced ways. A reader whose clock was three minutes ahead took over a
live lock and removed the staged objects. S3 refused the copies of a store with a customer's key after the old metadata had
been removed. Azure answered "pending" to each copy, whose source was then deleted. An empty listing was read as an array of
fill values. A lock whose owner could not delete blocked every reader. It also stored each byte twice in a versioned bucket.

## Where the chunks wait

| Option | Requests per chunk | Why not |
| --- | --- | --- |
| Stage and copy (before; kept for other services than S3) | 2, and a batched deletion | The server copies every byte, and a versioned bucket keeps both |
| Write a new store or an append in place, with `If-None-Match`, and stage only on a conflict | 1 | A late task of a failed write can still create a chunk that a later version omits, such as one of a `compute=False` template. A failed task reports no keys, so its chunks cannot be removed safely. It does not cover a replacement |
| Multipart uploads to the final key, completed by the plan (chosen) | 3 | The client sends one request per chunk, and abandoned uploads are billed |

An upload is invisible until it is completed and can be completed once, so neither a late task nor a late client can change a
later store, and a failed write leaves every object as it was. A task records its upload ids in one object per batch, which
lets the clean-up abort them; aborting by a listing of uploads could hit another program's. With versioning, S3 ranks an
upload by its beginning, so a replacement checks that the old objects have not changed since before its tasks.

## Who decides

A lease needs a clock, and a paused owner cannot be told from a dead one. So no one takes a plan over. One conditional write
decides between commit and abort, any client may run a committed plan, and each step is made harmless when late:

- A copy fails once its source is gone. Metadata is invalidated by copying a placeholder over it, and the placeholder is
  removed before the next step. Deleting the metadata instead could not be fenced: the new document often has the same ETag.
- A deletion names the version that the plan saw.

A log of numbered plans would need no lock, but leaves objects in the store for ever, about which zarr-python warns.

The test pauses a writer before each request in turn, lets another client settle the plan and write again, and resumes it.
It found that the server answers a repeated completion with 500, not 404, so any error now leads to a check of the decision.

Left open: only the clients for s3fs and gcsfs delete conditionally. The S3 test server ignores that condition, so it has been
checked only in its emulated form. On S3, an identical chunk that a later write creates at the same key has the same ETag.

## Cost

`ro.to_zarr` of a new store on moto with 50 ms per request, two executors, three runs after a warm-up, at a load average near
100, so the request counts are firmer than the seconds.

| Array | Protocol | Requests | Copies | Seconds |
| --- | --- | --- | --- | --- |
| 2 MB | First | 16 | 2 | 0.89 to 0.93 |
| | Present | 32 | 2, neither of a chunk | 1.55 to 1.87 |
| 134 MB in 32 chunks | First | 78 | 33 | 3.5 to 4.2 |
| | Present | 128 | 2, neither of a chunk | 3.6 to 4.2 |

The check of the service, the decision and its confirmation add about six round trips in sequence. The check could overlap the
tasks, and the last two deletions each other. A new way of staging needs only a writer and an entry in the plan.

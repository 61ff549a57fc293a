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
later store, and a failed write leaves every object as it was. A task records its upload ids in one object, which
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

## Requests that no service refuses

That left three holes. MinIO ignores the ETag of a deletion, and obstore and adlfs send none. On S3 a later chunk with identical
bytes has the same ETag. A copy through the client cannot be revoked once the bytes are read.

| Option | Why not |
| --- | --- |
| A client with `If-Match` for each service | Does nothing for MinIO or for identical bytes |
| Overwrite with fill values instead of deleting | The metadata of a removed variable, and the lock, must still be deleted |
| Presign each request with an expiry, and wait that out | Rests on a clock, and only S3 has it |
| Announce the keys, and have later writers avoid them (chosen) | Costs one round trip for a plan that removes objects. A client that is killed on another host in that step blocks writes of those keys until the user removes its announcement |

The runner writes its announcement and then reads the decision; a later writer lists announcements after that decision became
"applied". So one sees the other. The lock cannot be treated so, because every write needs it. Its claim has a key that is never
reused and is listed by writers and readers, so losing the lock to a late deletion loses nothing.

## Round trips

Against MinIO behind a proxy that delays each exchange by 50 ms, a 2 MB write took 1.45 s. moto had hidden the largest item,
because it sleeps once per request.

| Change | Round trips saved |
| --- | --- |
| No `Expect: 100-continue` up to 32 MiB. botocore sends it with every PUT | 6, and 1 per further task of an executor |
| MinIO's refusal of a conditional write is recognized. s3fs reports `EINVAL` | 2 |
| Two concurrent creations of the marker check the service, with the first reads | 1 |
| Metadata is staged while the tasks run | 1 |
| Uploads are confirmed while the lock is taken. MinIO lists them only by exact key, so that takes two | 1 |
| The lock is not read after the decision. An abort is instead kept while its owner may resume | 1 |
| The lock and the rest of the attempt are deleted together | 1 |
| An update reads its group's metadata and coordinates in two batches | 4 |
| `from_zarr` reads the lock and the metadata together | 1 |

A task also begins each upload while it encodes the chunk, and sends it while it encodes the next. For 250 MB on four executors the
tasks took 0.65 to 0.99 s (median 0.79) instead of 0.88 to 1.17 s (median 0.97), in two alternating series of five on a loaded host.
The price is that a task records its uploads only at its end, so a dead node's are left to the bucket's lifecycle rule.

Eleven then remained: look, begin the uploads, send them, lock, validate, decide, complete, metadata, mark, fence, unlock. The last three
could follow the return, but then another tool would find the staging directory in a finished store. Dask, which writes in place
and is not atomic, needs about five, so a small write stays slower.

## Result

`object_store --rounds 3 --minio PATH` (250 MB, MinIO 2025-01-20 on the same cores, 50 ms added, every result verified) on a quiet
32-core AMD EPYC, at commit b2320f4. "Before" is eb6ca0d, run just before each series.

| Cores, nodes | Before | `reorder` | Precise Dask | Pipelined Dask | Against pipelined |
| --- | --- | --- | --- | --- | --- |
| 4, 2 | 4.89 s | 3.53 s (3.47 to 3.56) | 5.34 s | 5.35 s (4.94 to 5.56) | 1.52x |
| 16, 4 | 4.38 s | 3.00 s (2.91 to 3.02) | 3.47 s | 2.91 s (2.74 to 2.93) | 0.97x |

`file_features --size small --feature s3 --cores 4 --nodes 2 --rounds 3 --minio PATH` (2 MB, with the opening), as `reorder` / Dask:
array read 0.27 / 0.41 s, **array write 0.95 / 0.83 s**, xarray read 0.60 / 0.96 s, write 1.37 / 4.14 s, append 1.60 / 3.15 s.

On 16 cores the two writes took 2.0 of the 3.0 s. [Round trips of the main job](../measurements/object-store-round-trips.md) continues from there.

Against moto, on 4 loaded cores, the job takes 6.62 s (5.93 to 7.30) and pipelined Dask 6.81 s (6.49 to 7.89).

## Cost of the protocol before those changes

`ro.to_zarr` of a new store on moto with 50 ms per request, two executors, three runs after a warm-up, at a load average near
100, so the request counts are firmer than the seconds.

| Array | Protocol | Requests | Copies | Seconds |
| --- | --- | --- | --- | --- |
| 2 MB | First | 16 | 2 | 0.89 to 0.93 |
| | Present | 32 | 2, neither of a chunk | 1.55 to 1.87 |
| 134 MB in 32 chunks | First | 78 | 33 | 3.5 to 4.2 |
| | Present | 128 | 2, neither of a chunk | 3.6 to 4.2 |

# A source on HTTP is compared with its opening again

## Problem

[Pins](pinned-sources.md) fix each chunk at its first read, so one array combined chunks from before and after an update, although the server reported both. Release 0.4
had raised. Tests of recorded bugs showed it for Zarr on HTTP, for a NetCDF file that is renamed into place, and for a dataset in a bucket that is chunked later.
Mirrors must keep working, and each has its own ETags and times.

## Options

| Option | Result |
| --- | --- |
| Any other ETag raises, as in release 0.4 | Mirrors raise. Rejected |
| After a new validator, read the pinned chunks again | Exact for the chunks that were read, and blind before the first read: old coordinates would label new values. Only the client has the pins, and it compares them on a thread that cannot send requests. Every executor that meets a mirror would read the whole array again. Not built |
| The ETag of the metadata identifies the mirror | A full rewrite changes it too, and a balancer sends the two requests to different mirrors. Rejected |
| **`Last-Modified` against the `Date` of the opening, and samples of bytes where the times prove nothing** | Chosen. It runs in the task, and no verdict depends on two requests reaching one mirror |

## Decisions

- **Only the server's clock counts:** `Date` plus `Age`. The comparison for NetCDF files and rasters had used the client's.
- **A time of the response is recognized by asking twice.** A `Last-Modified` within 2 s of `Date` is requested again after 1.1 s. Deciding at the opening fails for a store that was just written.
- **A sample is the size and the first 16 KiB of a chunk,** or one of eight parts of a NetCDF file. A Blosc header holds the offsets of all blocks, so it changes with almost any value.
- **Arrays of up to 256 files are sampled whole.** Only that shows the removal of a chunk, or a change on a server with ETags alone.
  The arrays of a dataset share that limit, and six connections: 20 variables of 200 chunks open in 2.4 s on Python's `http.server`, and took 109 s with limits for each array. A larger array has eight witnesses. They are compared for a chunk without evidence of its own, if the metadata has a new validator or the server sends no times.
- **An append is no change.** The chunk that it extends is judged by the witnesses and by its pin. A wrong guess was that an append rewrites nothing else: xarray's also rewrites
  every variable without its dimension. So an equal sample of a small or compressed chunk outweighs its time, and a variable that is chunked after such an append is not judged by times.
- **A dataset on S3 without `chunks=` records the server's time** in one request. Its later listing has the time of each object.
  On every service, the first `.chunk()` of a variable also reads its index coordinates again, which needs no clock.
- **obstore, caches, kerchunk's chunks and a bucket without a listing use the same rules.** If a read does not return its headers, a sample does. obstore omits `Date`, so there the client's clock dates the opening.

## What no request at the opening can show

In an array that is not sampled whole, a never-read chunk that is removed, or that changes on a server without `Last-Modified`, looks like one that always was so. Telling
them apart takes one request per chunk at the opening: 470,000 for the main job. A version that is moved in with older times is missed if it equals the opened one in
every sample. Pins still cover each chunk that was read. `tests/known_issues/test_http_sources.py` has the first case.

## Cost

Measured with 32 concurrent samples: aiohttp's server on loopback and two nodes of one executor, on a loaded machine. Ranges are of three alternating runs, each the best of four repetitions.

| | Pins alone | With validators |
| --- | --- | --- |
| Open 256 chunks of 256 KiB | 0.01 to 0.03 s | 0.21 to 0.27 s |
| Open 512 such chunks | 0.01 to 0.03 s | 0.02 to 0.04 s |
| Sum of 256 chunks | 0.28 to 0.53 s | 0.31 to 0.43 s |
| Sum of 512 chunks | 0.62 to 1.04 s | 0.56 to 0.92 s |
| Open a NetCDF 3 file of 34 MB | 0.02 to 0.03 s | 0.03 to 0.05 s |

A chunk that is repaired or uploaded again on the server now requires a new opening, like a local one.

# Object stores

**Problem.** No URL could be read by `from_zarr`, and xarray's `to_zarr` to S3 could overwrite its own source with fill
values. S3 has no rename and no directory, a request takes tens of milliseconds, and the source holds credentials.

All measurements use moto on the loopback interface with 50 ms added to each request. moto is one Python process, so it is
also the bandwidth limit, and it copies an object with its own CPU. No real service was available.

## Reading

Opening lists each array and keeps a 64-bit hash of each name and ETag. A time threshold, as for directories, needs no
listing, but cannot tell a removed chunk from one that was never written; it is the fallback for HTTP. The listing costs
one request per 1,000 chunks, and the variables of a dataset are listed concurrently.

The first version made three requests per chunk: s3fs asks for the size before it reads, and we asked for the ETag
afterwards. The response of the read holds the ETag, so one request is enough.

A source is pickled twice: see [stored-credentials.md](stored-credentials.md).

## Writing

The protocol is in [object-store-publication.md](object-store-publication.md). The figures below are of its first form,
which staged every chunk below a prefix and copied it.

Three ways to lose a store were found in that form by reading the code, after the tests passed:

- Two readers found one abandoned plan, and both ran it. The slower one removed the metadata after the faster one had
  removed the staged objects.
- Two clients created the same store, and the second replaced the first's. Publication now checks under the lock.
- s3fs caches listings, so a store that had just been written could look absent. The tests had switched that cache off.

Icechunk gives true transactions, but it is another format. Tasks write to forks of the session, and the client merges them.
Icechunk 2 refuses to merge forks that share a deletion, and Icechunk 1 refuses to fork a changed session. Tasks get a
fork of the fork in the first case, and copies of the fork in the second.

Icechunk 2.6 silently ignores a fork's new shape of an array that the session has created, which lost an append. Setting the
metadata again after the merge was tried: a seeded sequence of writes then failed on 4 of 4 seeds, because the merge
refuses a group that both sides changed. A session with uncommitted changes is therefore written through the client.

## The main job

`python -m benchmarks.object_store`: 250 MB in 32 tiles, verified. The first rows are from a machine with a load average of
30 to 60, so only the ratios count.

| State | Cores | reorder | Its two writes | Against precise Dask | Against pipelined Dask |
| --- | --- | --- | --- | --- | --- |
| First version | 4 | 13.7 s | 8.5 s | 0.86x | 0.83x |
| One request per operation, bulk deletes, metadata buffered in the client | 4 | 8.7 s | 5.2 s | 1.04x | 1.00x |
| The same | 8 | 5.7 s | 3.9 s | 1.14x | 0.85x |
| Small chunks share a shard | 8 | 5.9 s | 3.8 s | 1.25x | 0.92x |
| The same on quiet cores, five runs | 8 | 4.3 s (3.9 to 5.0; first 9.2) | 2.8 s | 1.06x | 0.92x |

The roofline is the server. Writing 250 MB of noise took 3.3 s, during which moto used 2.75 s of CPU: about 1.8 s to receive
the objects and 0.95 s to copy them. The rest is 12 round trips in sequence. Dask pays neither the copy nor most of the
round trips, and its write is not atomic.

## Each kind of file against Dask

`python -m benchmarks.file_features`.
Seconds, reorder / Dask, on 8 quiet cores of an AMD EPYC virtual machine, verified, after one warm-up. Small is 2 MB, and the
median of three runs. Large is 187 MB, and one run of each system, from successive rounds. S3 adds 50 ms per request.

| Feature | Small | Large |
| --- | --- | --- |
| Directory, array, read | 0.016 / 0.092 | 0.13 / 0.24 |
| Directory, array, write | 0.032 / 0.090 | 0.18 / 0.60 |
| Directory, xarray, read | 0.024 / 0.089 | 0.12 / 0.25 |
| Directory, xarray, write | 0.074 / 0.134 | 0.51 / 0.59 |
| Directory, xarray, append | **0.149 / 0.132** | 0.52 / 0.64 |
| Directory, xarray, rechunk | 0.094 / 0.144 | 0.56 / 0.95 |
| S3, array, read | 0.33 / 0.35 | 0.59 / 1.19 |
| S3, array, write | **1.09 / 0.60** | **2.10 / 2.01** |
| S3, xarray, read | 0.63 / 0.93 | 0.92 / 1.82 |
| S3, xarray, write | 1.64 / 3.40 | 2.66 / 4.93 |
| S3, xarray, append | 2.08 / 2.73 | 3.04 / 4.23 |
| Icechunk, array, read | 0.023 / 0.069 | 0.15 / 0.23 |
| Icechunk, array, write | 0.058 / 0.116 | 0.20 / 0.77 |
| Icechunk, xarray, read | 0.047 / 0.075 | 0.16 / 0.24 |
| Icechunk, xarray, write | 0.105 / 0.159 | 0.58 / 0.75 |
| Icechunk, xarray, append | 0.129 / 0.187 | 0.56 / 0.75 |
| NetCDF, read | 0.034 / 0.083 | 0.12 / 0.24 |
| NetCDF, `open_mfdataset` (Dask without `parallel=True`) | 0.129 / 0.321 | 0.52 / 1.42 |
| NetCDF, write | 0.056 / 0.182 | 0.18 / 0.55 |
| NetCDF, write with zlib | 0.045 / 0.198 | 0.58 / 4.24 |

A first series showed 3 to 5 times on most large rows, and was wrong. `open_mfdataset(parallel=True)` had crashed Dask's
workers inside the NetCDF library, and the later rounds ran on those that were left. The benchmark now counts the workers.

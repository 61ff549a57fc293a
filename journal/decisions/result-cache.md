# A cache for results that are not stored

## Problem

At a capacity of 3 times its archive, one copy of the main job's data may take 1.04 times the archive, so no large result
is stored, and each consumer [runs the whole chain](recomputed-results.md) again. The array version of M7 took 2.1 to 2.6
times as long as at 9, against a limit of 1.5, and read the archive 8.2 times. In one run of 36 s, the station lookup, the
second sum and the writer took 4.1, 6.4 and 8.2 s, against 0.1, 0.0 and 3.1 s at 9. The nodes were nearly empty meanwhile:
without backups they have room for two such results.

## Options

| Option | Verdict |
| --- | --- |
| Make each sweep cheaper | Rejected by the step times: the job needs one sweep for the stencil and one for the filters, and made five |
| Each node caches what its tasks compute, and a task looks there first | Rejected on paper. The driver plans the passes that read and shuffle the file, and would not know that it can omit them. Those passes are most of a sweep |
| Keep such results as ordinary uncommitted versions, and drop them at each cut | Rejected on paper: an idle second takes a cut, so a notebook would never have a hit |
| After a loss, put the expression back into the stages that read the cache | The digests would match, but those stages have no passes. Each task would decode the whole archive |
| After a loss, fill the cache again before the replay | A smaller cluster may have no room for it, and a loss would then cost an error |
| Plan each such launch twice, and let the dispatch choose | Chosen. The nodes and their stores needed no change |

The front end admits the ordinary plan, as if the cache took no storage. No decision to store or to refuse can therefore
depend on the cache. Before each dispatch, the I/O thread evicts until the launch's results, their backups and its buffers
have room. It takes the cache plan only if everything that this reads is still on the nodes. A new epoch empties the cache.

The two plans have different stages, and so different digests. A launch that used the cache therefore commits before it is
observed, like an irreproducible one. Comparing only the blocks of its results would avoid that cut, but a result that is
assembled from passes is hashed differently from one that a kernel writes.

The driver's estimate can be wrong for one node. If a task or a backup finds no storage, the cache is emptied and the work
runs again before any error is reported.

## What went wrong

- A forwarded pass has no digests yet, only the serial that they will get. A wrong prediction has the same serial as the
  real launch, so that serial cannot be a key. Such values get their key when a launch adopts the pass's digests.
- The xarray version at 3 cached nothing at first. The buffers inside the result were reserved twice: for the stage that
  fills the cache, and for the consumer that no longer needs them.
- At 6, the stencil cached the file that it had buffered, which no later line read. The cut that this forced made each filter
  commit in order to free its input: 5.1 copies of the archive were replicated instead of 1.1. A launch with a large result
  now leaves its input alone.
- `compute()` of a cached result evicted it. Its slabs were sized by the free storage, a committed slab stayed until the next
  cut, and a recursive closure in the planner kept each slab's register alive until a garbage collection.
- Caching a part competes with the buffers of passes, whose size divides the reads of a compressed archive. A part therefore
  takes only what the ordinary buffers leave, and a whole result may take two thirds of them.

## Results

Each figure is the median of three verified runs, with their range, on two cores of a virtual machine with 8 (AMD EPYC).
The systems alternated, without a warm-up. The other series ran on four other cores during the first two rounds. Runs
that store much vary most, probably with the page faults of the virtual machine.

`python -m benchmarks.small_cluster --cores 2 --rounds 3 --warmups 0 --peer-timeout 90`, at 2dae3ad. Reads of the archive and
runs per tile are those of the last run, for the stencil and for each filter. The xarray version's stencil is built in.

| Capacity | Array version, s | Reads | Runs | xarray version, s | Reads | Runs | Dask with the same limits, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9 | 16.9 (16.8 to 18.7) | 1.0 | 1, 1 | 24.1 (20.3 to 25.3) | 1.0 | 1 | 34.3 (32.4 to 38.6) |
| 6 | 13.0 (11.8 to 21.8) | 3.7 | 1, 1 | 27.6 (24.2 to 28.6) | 3.7 | 2 at most | 35.8 (34.2 to 36.7) |
| 3 | 20.7 (19.2 to 23.5) | 3.9 | 1, 1.2 | 19.0 (15.5 to 20.8) | 6.9 | 1 | `MaxSpillExceeded` |
| 1 | 45.5 (29.8 to 49.0) | 9.4 | 4.8, 3 | 28.4 (24.9 to 29.5) | 8.4 | 2 | Stopped after 90 |
| 0.25 | 64.1 (51.5 to 65.5) | 19.5 | 4.8, 3 | 40.3 (34.1 to 40.8) | 11.7 | 2 | Stopped after 90 |

M7 is met. Against the time at 9, the array version takes 0.8, 1.2 and 3.8 times as long at 6, 3 and 0.25, and the xarray
version 1.1, 0.8 and 1.7 times.

The cache's own gain at capacity 3, from three alternating runs on the otherwise idle machine, before it (b96082e) and
after it (5dea73f). The later commit has other changes too.

| Version | Before, s | Reads | After, s | Reads | After, at capacities 9 and 6, s |
| --- | --- | --- | --- | --- | --- |
| Array | 35.4 (32.4 to 39.8) | 8.2 | 19.2 (17.5 to 22.7) | 3.9 | 17.2 (16.9 to 19.3) and 13.9 (13.0 to 23.1) |
| xarray | 23.4 (21.6 to 27.3) | 7.9 | 18.5 (17.8 to 18.7) | 6.9 | 23.4 (20.9 to 28.0) and 25.6 (24.1 to 27.7) |

`python -m benchmarks.large_archive --nodes 2 --cores 2 --memory-mib 384 --warmups 0`, at c0cd854, with Blosc archives of
3.8 GB. Nothing is cached at this ratio. Dask has the same memory limit, at which its workers pause and spill, so the ratios
overstate the gap to a Dask with enough memory.

| Analysis, s | One time step per chunk | Reads | Dask | Chunks of a year | Reads | Dask |
| --- | --- | --- | --- | --- | --- | --- |
| `apply_ufunc`, then a mean | 4.3 (3.7 to 5.2) | 1.0 | 31.1 | 3.9 (3.6 to 4.1) | 1.0 | 19.3 |
| `map_blocks`, then a mean | 6.0 (6.0 to 7.3) | 1.0 | 41.9 | 7.1 (6.9 to 7.2) | 1.0 | 33.4 |
| Detrending, then `to_zarr` | 53.0 (51.8 to 53.5) | 29.9 | Stopped after 400, one run | 48.1 (43.1 to 50.0) | 4.7 | 60.9 |
| The same in deferred mode | 39.0 (32.5 to 40.6) | 14.9 | | 37.3 (34.5 to 37.5) | 2.3 | 62.8 |

Random programs on cached results ran while one of four nodes was killed every few seconds: 1,704 statements with 904 hits
and 138 kills gave no wrong value and no error.

## Left

- A launch that was using the cache loses its finished passes in a new epoch. The cache itself is now [repaired](cache-repair.md).
- The climatology and the regression read a rechunked file by its chunks, three times, and buffer nothing that could be kept.
- With tiles of 66 MB on nodes of 512 MiB, a reduction of a recomputed result reaches 101% to 120% of `memory_limit`, with
  the cache or without (`benchmarks.operation_memory --input cached`). The task takes 225 to 260 MB, beside an arena that
  holds partial states. With tiles of 1 MB the peak is 78% to 82%. operation-memory.md has the later fix.

# One cached copy of a rechunk, and results that replace their inputs

## Problem

With memory limits of 5 and 3 times its archive and no disk, the main job read that archive 3.9 times in tiles of 16 MB, and
7.9 times in an earlier run with larger ones. The estimate for 30 TB assumes one read.

The capacity for stored data is 0.34 of the memory limits, and less on small nodes:

| Factor | For | Kept |
| --- | --- | --- |
| 0.75, after 20 MiB per process | The temporaries of tasks, which are outside the arena | Yes. A function on a tile of 64 MB takes several times that |
| 0.9 | Blocks of uneven size, and small results | Yes |
| 0.5 | The backup | Not for what the cache holds |

A rechunk was stored only if it took a third of that capacity, so it needed limits of 9 times the archive. Limits of 3
times hold 2.0 copies without backups: neither a shuffle with its buffers nor the input and the result of a function fit whole.

## Options

| Option | Verdict |
| --- | --- |
| Stored versions without a backup, each with a lineage for its commit | Rejected on paper. Every kind of stage would need a description, and a rollback a refill that may not fit |
| Cache the file in its own order, and shuffle in each consumer | Rejected on paper: the job has 16 consumers, and most need a whole shuffle |
| Replace the file by its shuffled copy in consumers that were planned for the file | Rejected on paper. A reduction loops over the chunks of the file, so each task would read every block |
| An identity kernel with the new tiles, in the [result cache](result-cache.md) | Chosen. Consumers have one plan, so an eviction changes no bit, and the plan without the cache already has passes |

The rechunk fills the cache in slabs along time. Each is read, shuffled and freed before the next, so the peak is one copy and
twice a slab. Arithmetic on the result stays an expression, which costs each consumer a subtraction and no storage.

| To free an input while its function runs | Verdict |
| --- | --- |
| Passes with barriers | Rejected on paper. Passes in the order of tiles, which the order of errors needs, put each pass on few nodes or move its data |
| Each node counts its own readers of a block | Rejected on paper. With one row of tiles per node, every block has a reader elsewhere |
| Wait until a later line shows that the input is dead | Rejected on paper: the main job would run its stencil three times |
| A release task per block, which waits for the result blocks of its readers | Chosen. The function's stage keeps its loop and placement |

The readers of a block are bounded from one walk per row and per column of blocks, which is safe for any expression. The peak
is estimated by a simulation in which all nodes advance equally. There is no back pressure: a node that fills up all the same
makes the launch take its ordinary plan.

A launch cannot know whether its input stays in use. It guesses that it does not, and a second use disables the guess for
that input, so the error costs one read.

## What went wrong

- The monthly means took 3.0 s instead of 0.9 s. They had the blocks of a plan for buffers, so each piece joined six cached
  blocks with all their time steps. The kernel now carries the layout of the cache, which consumers inherit.
- At limits of 8 times the archive, the results were stored, and each filter committed in order to free the one before:
  5.1 copies were replicated. A function of a cached rechunk is now stored only below a third of the free capacity.
- A retry lost the finished tiles of its failed launch. That had freed the rechunk, so the retry had other outputs and another
  signature. A launch can now fill a rechunk and replace it.
- The xarray version left its station series as an expression, which would have read the archive again. They are now stored at
  once, and the rolling mean is computed for each point instead of each tile. Planning passes for 1,000 separate points took
  1.1 s in the client, so they are separated after that planning.
- At limits of 5 times the archive, the stencil's cells grew to 4 by 4 tiles for its halo, which left the filters six tasks.
  Cells over a cached rechunk no longer grow.
- After the loss of a node the shards are uneven. A plan with two copies in a capacity of 2.02 was dropped, and nothing was
  cached again. A result that leaves under a tenth of the cache now replaces its input.

## Results

All runs were verified, on a shared machine with a load of 35 to 65 on 32 cores. The counts are exact, and the times are single runs.

The main job on 1 GB in tiles of 16 MB, on two nodes of two executors, without disks:

| Memory, as a multiple of the data | 8 | 5 | 3 | 2.5 | 2 | 1.5 |
| --- | --- | --- | --- | --- | --- | --- |
| Copies that the cache holds | 5.4 | 3.4 | 2.0 | 1.7 | 1.3 | 1.0 |
| Reads, array version | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 8.5 |
| Reads, xarray version | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 5.0 |
| Runs of each filter per tile, array version | 1 | 1 | 1 | 2 | 3 | 3 |
| Array version, s | 10.8 | 11.0 | 10.4 | 25.8 | 22.7 | 35.2 |
| xarray version, s | 13.0 | 10.8 | 13.3 | 20.2 | 20.3 | 20.9 |

Another run of the array version at 8 took 35 s, 20 s of them in its writer, with the same counts. With 6 rows of tiles, the halo
of the stencil keeps too many blocks to replace its input at 2.5 and below.

`python -m benchmarks.beyond_memory --cores 6` (4.15 GB, tiles of 64 MB, two hosts) decodes the archive once at 5 and at 3.

| Memory | Array version, s | xarray version, s | Dask, tasks, s | Dask, P2P |
| --- | --- | --- | --- | --- |
| 3 | 17.8 | 37.1 | Stopped after 80 | Stopped after 80 |
| 5, before the fix of the stencil's cells | 39.6 | 26.5 | 21.2 | `MaxSpillExceeded` |
| 5, at a load of 65 | 55.4 | 39.2 | 50.0 | Not run |

S1's limit on reads is met. Its speed, 1.5 times Dask's, is not shown at 5, and needs an idle machine. Dask wrote uncompressed output.

| Analysis of a rechunk of 1 GB, at memory 5 and 3 | Reads in 0.4 | Reads now |
| --- | --- | --- |
| Monthly anomalies, then two reductions | 3.0 | 1.0 |
| A quantile along time, then a count of exceedances | 2.0 | 1.0 |
| A rolling mean, then two reductions | 2.2 | 1.0 |
| Three functions, each followed by a reduction | 1.0 | 1.0 |

Their times, 2 to 4 s, changed by less than the noise: this archive is uncompressed and in the page cache.

With one of five nodes killed at memory 4, against 10.2 s undisturbed:

| Killed during | Rechunk | Stencil | Filters | Writer |
| --- | --- | --- | --- | --- |
| Time, s | 12.0 | 16.4 | 20.6 | 19.4 |
| Reads | 1.5 | 4.0 | 3.0 | 2.0 |

## Left

- A new epoch emptied the cache, which [a repair](cache-repair.md) now avoids. [Faces](block-faces.md) have since removed the cost of the halo.
- A function that fails while it replaces its input costs one more read.
- A rechunk of which less than one copy fits is not cached in part. It needs scratch.
- A rechunk that only one reduction follows now pays for a shuffle, as a stored one always has: 0.8 s against 0.55 s for 1 GB.

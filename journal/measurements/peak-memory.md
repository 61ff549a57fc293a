# Peak memory

## Problem

The main job peaked at 6 times its data at 10 GB, and 9 to 11 times at 1 GB or less. The targets are 3.5 at 10 GB and 5 at
0.5 GB. Some built-in operations took a node far beyond its `memory_limit`.

## The main job

`benchmarks/main_job_memory.py`: 4 nodes, tiles of 16 x 28, with the write, first run on a new cluster, on a quiet host.
Figures are multiples of the archive. At 10 GB on 32 cores, reading from retired state was enough: 2.67 and 2.74, of
which blocks were 2.35. At 0.5 GB on 16 cores:

| Step | All processes | Blocks | Seconds, best |
| --- | --- | --- | --- |
| Reading from retired state | 7.0 to 7.4 | 3.4 to 3.9 | 1.13 |
| The idle process of a slot trims its heap | 5.7 to 6.7 | 3.2 to 4.1 | 0.99 |
| Two blocks per executor instead of one | 4.4 to 5.2 | 2.9 to 3.1 | 0.93 |

The idle processes take 0.6. The runs above 5 are the second in one client, which then holds 0.14 more. The seconds of
the first row are from an earlier commit, so they show no gain of the trim.

A slot has a confined process and one for writers. Each kept one block's worth of free heap, and with one block per
executor that is the whole array, twice. The same fault took a node of 256 MiB to 267 MiB in `to_zarr`.

Smaller blocks everywhere were the other option. Medians of six runs after the first, alternating:

| `max_block_elements` | 0.5 GB: seconds, memory of the nodes | 1 GB |
| --- | --- | --- |
| 2^23, the default | 0.81, 6.2 | 1.48, 4.1 |
| 2^22 | 0.82, 4.7 | 1.56, 3.6 |
| 2^21 | 0.91, 4.0 | 1.71, 3.8 |

Only the step from one block per executor to two is free, so only that step is taken. More blocks also multiply the
parts of a shuffle.

Not solved: a run that is slow enough to commit twice holds the committed version and the next cut, each in two copies,
beside the running launches. On an overloaded host, blocks peaked at 5.2 to 5.8. Under a tight limit the committed version
moves to disk.

Returning freed arena pages at once was expected to lower the peak. It cannot gain much: the arenas' resident pages
peaked only 0.1 to 0.2 above the bytes in use.

## Temporaries

Two nodes of 4 executors and 1 GiB each, 1 GB in 64 MB tiles, arenas full. Peak of a node with its executors:

| Operation | No limit on tasks | Limited by estimated temporaries | Time without, with the limit |
| --- | --- | --- | --- |
| `sort` | 965 MiB | 809 MiB | 1.1 s, 1.2 s |
| `cumsum` | 982 MiB | 820 MiB | 1.5 s, 2.5 s |
| `median` | 975 MiB | 816 MiB | 0.5 s, 1.0 s |
| `to_zarr` | 1,464 MiB | 960 MiB | 1.7 s, 4.1 s |
| `from_zarr`, `max` | 1,220 MiB | 888 MiB | 0.8 s, 1.5 s |

One run each, on a busy 32-core host. The limit costs time where it applies, so half of the arena's untouched pages
count toward it: a node that holds little data is not slowed.

## Transfer processes, a second job, and a lone task

| Cause | Change | Its effect |
| --- | --- | --- |
| Transfer processes were outside `memory_limit`, and never ended | 16 MiB each are subtracted before the arena is sized, and one ends 2 s after its last connection | The arena is up to 6% smaller from 256 MiB on |
| A dropped result stayed committed, in two copies, until the next job's first commit | A cut that frees 16 MiB and copies nothing is taken at once | Arenas in a second job at 0.5 GB, on a loaded host, one run each: 4.9 to 4.0 times the data |
| A lone task whose temporaries exceed their share ran beside a full arena | Free pages and blocks with a segment are returned to the system first | Tiles of 66 MB on nodes of 512 MiB: `mean` 101% to 90% of the limit, `nanstd` 112% to 102% |

Quiet, at 23d556f: 4.75, 4.75 and 4.76 times the data at 0.5 GB, against 5.11, 5.45 and 5.39 at 9420b86 on the same machine. Two jobs
in one client (`--jobs 2`) peaked at 5.06 and 4.97, and at 2.56 with 10 GB, in one run.

If the arena held blocks without segments, such as partial states, the same tiles still took a node to 110% to 120%.
operation-memory.md has the causes and the changes.

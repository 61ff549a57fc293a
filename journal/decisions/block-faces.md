# Replacing a cached input on nodes with many executors

## Problem

With 32 cores at memory 3, the cache holds 1.8 copies, and the main job decoded its archive 5 times. A block of the stencil's input was
[freed](cached-rechunks.md) only after its eight neighbors had been computed, and the estimate counted an output for each of the 32 executors.
The stencil's result was therefore not cached. A later launch cached a part of one, filled a node, and so emptied the cache.

## Changes

Decodes of the archive by the array and the xarray version, on 0.52 GB in 72 tiles, with the arenas that a memory setting gives at full size.

| Change | Nodes x executors, memory | Before | After |
| --- | --- | --- | --- |
| Halos come from copies of the faces, and a task whose output does not fit waits for a running one. The estimate assumes a quarter of the executors | 2 x 16, 3 | 5, not run | 1, 1 |
| The arena is compacted before an allocation fails. Freed slabs left a fifth of it in holes smaller than a tile | 2 x 4, 2 | 15, 1 | 1, 1 |
| An input whose replacement has filled a node is not replaced again | 8 x 1, 2 | 13, 17 | 10, 13 |
| Waiting tasks fetch at most half of the free storage | 8 x 1, 2 | 10, 13 | 10, 4 |
| The last two together | 4 x 4, 2 | 8, 1 | 1, not run |

Faces could be described with `Concatenate`, but only by a node per block. `Faced` is one node per axis. It names all faces inside a
region, because a task may evaluate any piece of what it has declared.

## Results

`benchmarks.beyond_memory --rounds 1 --warmups 0`, 4.15 GB, every finished run verified. With `--cores 32` on an idle machine, three times,
alternating 49ff846a and 6f1c6c01, which has other changes too:

| Memory | Before, arrays | Arrays, s | xarray, s | Decodes | Dask, `p2p-compressed` |
| --- | --- | --- | --- | --- | --- |
| 3 | Stopped after 20 s | 11.0, 11.0, 10.8 | 9.9, 9.4, 9.4 | 1.00 | Not run; it did not finish earlier |
| 5 | Not run | 10.1, 9.0, 9.4 | 8.2, 7.3, 6.9 | 1.00 | `MaxSpillExceeded`, three times |

With `--cores 4` on a loaded machine, once, at 9d12f51a: memory 2 took 20.4 and 20.0 s with one decode. At 1.75 the array version did not finish
in 45 s, and the xarray version took 32.6 s with 5 decodes. Both [now decode once](../measurements/review-of-the-cache.md).

## What stands in the way

- **Temporaries.** At memory 3, 12 to 14 of the 32 cores are busy on average. An executor's private memory peaked at 450 MB in the filters
  and 410 MB in the stencil, and a core has 390 MB including the data. Only about 10 filters ran at once. Their estimate of five tiles is
  not too high, so admission by measured memory was not built. The stencil's estimate has since been [raised to three tiles](../measurements/review-of-the-cache.md).
- **Below about 1.1 copies** in the cache, which is memory 1.75 on two small nodes, a replacement is refused or fills a node. At memory 1.5 the
  cache holds less than one copy, so the job needs scratch.
- **Fragments.** A cached rechunk of 16 maps into 1,600, 6,400 and 25,600 tiny blocks took 2.1, 9.9 and 48.5 s on three nodes that
  shared four cores. The client took under a second. The nodes took 0.12 to 0.18 ms per fragment, so 100,000 blocks take minutes. A stencil that replaces
  four slabs took the nodes 3.3 ms per block, which would limit a node to about 300 tiles per second. Faces that span the slabs would reduce that.

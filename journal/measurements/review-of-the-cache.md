# Review of the faces, the compaction and the repair of the cache

The subjects were [block faces](../decisions/block-faces.md), [cache repair](../decisions/cache-repair.md) and the listing of variables.
All runs shared four cores of a loaded machine.

## Method

`tests.random_stencil_programs` compares programs of five statements with NumPy. They have ragged tiles, five boundaries, asymmetric halos,
halos deeper than a tile, reversed views, xarray's rolling means, failed and retried stencils, and inputs that stay referenced. The faults are
kills, two losses, restarts with an old or empty disk, pauses, joins with drains, and the loss of the leading coordinator.

| Runs | Count | Result |
| --- | --- | --- |
| Reduced capacity, no faults | 150 | Equal to NumPy |
| The same with faults | 151 | Equal |
| With faults, and a modified store that moves every unpinned block at each allocation and overwrites its old range | 155 | 154 equal, one hang |
| Arenas as small as the capacity, 6 of them with faults enabled | 14 | 13 equal, one `ClusterMemoryError` |
| A changed source, a changed file that a function reads, or a random function, with a kill | 16 | Consistent values, or the error that names the cause |

No run gave a wrong value.

## Fixed

- **The cliff at memory 1.75.** A node was full with 372 MB free, for an output of 64 MB. A task pinned its inputs before it allocated its output.
  It had one input in each slab, directly after the hole of the previous task's input, so no two holes could be joined. It now unpins them and
  tries again. The array version without its writer went from 11 decodes and 63 s to one decode and 24 s, in one run each.
  `benchmarks.beyond_memory --cores 4 --memory 1.75` then took 37.1 s with arrays and 35.4 s with xarray, verified and with one decode, beside other tests.
- **The memory of a stencil.** The estimate omitted the private copy of the tile with its halo. On two nodes of eight executors with tiles of 32 MB,
  the peak of a node in four stencils was 96% to 109% of `memory_limit`, and is 86% to 94%. Fewer stencils now run at once in little memory.
  The cost of that on 32 cores was not measured.
- **A debugger lost its variables.** Before Python 3.13, `list_arrays()` after `up` in pdb unbound every variable of the stopped frame.
- **The benchmark** reports an error from closing the cluster as part of the failed run. The reported crash did not recur in 13 timeouts,
  so this is only its probable cause.

## Open

- **One hang,** with seed 3043 and the modified store, in deferred mode. A node was killed after a stencil of a cached rechunk was submitted,
  and the next read waited for the earlier launches to retire. Driver and nodes were idle, and the nodes logged no error. The same seed
  passed about 60 times with other faults, as did 566 runs that varied only the time of a kill in such programs. The suspicion below [proved right](../bugs/replay-frees-cache-in-use.md).
- **Suspected, and not shown.** `prepare_dispatch` checks the consumer of a plan's reads, but not of its fills. A full replay could then fill
  a result that a later launch frees. In three attempts the filling launch was never replayed, so the code is unchanged.
- **Seed 2006** with `--real-memory` raises `ClusterMemoryError` in its last read, as it does at 49ff846a.

# Review of the private tiles, the kept executors and the write path

All runs used real clusters of 1 to 4 nodes, and NumPy or release 0.4 as the reference. None gave a wrong value.

## Faults found

| Fault | Cause | Fix |
| --- | --- | --- |
| With fewer nodes than `replicas`, a refused write rolled back all uncommitted launches `recovery_timeout` later. Release 0.4 kept them | A write requests its commit before it checks its target, and the request outlived the write | The request has the level `COMMIT_HINT`, which is dropped while no commit is possible. The write's own wait still raises |
| Under a limit of the address space, a function on a large tile raised `OSError`, although a copy fitted in the executor's heap | A failure of the copy-on-write mapping reached the task | The tile is copied |

## What was tried

| Area | Cases |
| --- | --- |
| Tiles of 0.5 and 8 MiB, in memory and spilled | Writes through NumPy, `ctypes`, SciPy's `overwrite_x` and a forked child. Transposed, reversed, shifted and computed operands, one array twice, halos, a broadcast row, a returned view, a view kept in a library, a view in an exception, a loop of launches, stolen tasks, reuse after an error, and four further dtypes |
| State after an error, in both modes | Changes of a library and of the environment by the failing launch's other tiles, stolen tasks, younger launches, a loop, a launch with effects, an interrupted launch, and a launch after a node's restart. No later function saw one. Changes by retired launches stayed |
| Writers on one node | Over 50 combinations of filters, checksums, shards, byte orders, masks, fill values, dtypes and NetCDF engines. Each file had the expected values, and no array changed |
| Early copies | A node killed 0 to 60 ms after they began, and a second one after the commit. Live arrays at 99.5% of the capacity. A refused write, and a pending error in deferred mode |
| S3 timestamps | 20 valid and invalid values give botocore's result or exception type |

The authors changed or deleted no expectation of an existing test.

## Limits that release 0.4 has too

- A Zarr filter that writes to its input raises `ValueError`, because the input is read-only.
- OpenBLAS's `asum` rounds according to the address of its input. A mapped tile and a copy can differ in alignment, as two copies can.
  Twelve other reductions, products and transforms did not depend on it.

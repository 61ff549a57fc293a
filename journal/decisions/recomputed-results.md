# A user function whose result does not fit

## Problem

A fallible launch stored its whole result, so `apply_ufunc` on an archive of 2.5 times the capacity raised
`ClusterMemoryError`, and the main job was refused at 3 times its archive (M7). Dask streams such a function, but raises its
error at a later line.

## Keeping the error at its line

| Option | Verdict |
| --- | --- |
| Run the function only in its consumers | Breaks P1 |
| Run it at its line, keep nothing, and trust later runs | Breaks P9 for a function that is rarely non-deterministic |
| Run it at its line, keep a digest per tile, and verify each later run | Chosen. The digest took 2% of the executors' samples in the main job |
| Also keep the blocks that fit, without a backup | Added later: [result-cache.md](result-cache.md), which also has the current figures |

The result is the `Blockwise` node of the built-in operations, with one fixed kernel. The function and the digests are two of
its operands, so they are replicated like any block, and no coordinator sees the function.

- **Strides.** A tile has other strides when it comes from a file, a buffer or another function, and NumPy rounds sums by
  strides. Both runs therefore get C-contiguous tiles.
- **Refusal.** I first refused whatever an executor had flagged as irreproducible. That refused `xr.map_blocks`, whose pickle
  changes during a run although its results do not. Digests make a wrong guess safe, so each executor now runs one tile twice,
  and only a difference refuses. A refusal before the first tile once named tile -1, and its launch never ended.
- **Threshold.** Storing only up to 90% of the free capacity made the filter loop at capacity 6 a chain over the stored stencil,
  which it also kept alive: 35 s against 21 s. The margin now applies only if an operand is not stored.

## Forwarding

Without it, a chain of n functions and a reduction takes n (n + 3) / 2 runs per tile and n + 1 sweeps. By that count the main
job's stencil runs 9 times per tile at capacity 0.25. The target is 5.

| Option | Verdict |
| --- | --- |
| Interleave the producer's passes with the consumer's, with its values in buffers | Rejected on paper: the extra buffers halve each pass, so a compressed archive is decoded as often as before. It is used only for a writer and a function that is not stateless, whose first run must be confined |
| One entry for all launches, split after a fault | Rejected: an interrupt of a writer would squash launches that have returned, and the least fault of interleaved stages is not the oldest launch's |
| A separate launch ahead of them all, whose tasks record the digests and send them to the driver | Chosen. Real launches adopt its results. After any fault, stall or missing tile it is withdrawn, so no error ever comes from it |

Deferred mode holds a launch back to learn its consumer. Precise mode forks before the launch instead of during its wait,
because the first function must already run in the common pass. The rest is shared. The four filters took 86 CPU-s without
forwarding and 24 with it.

The audit found two faults of the first version. The pass wrote the consumer's own versions, which stopped the driver when
the consumer then had to run by itself. And output was queued after a wait, so an interrupt lost it.

It does not speed up launches whose results fit (T1, T3). A fork and a blocking pass per chain cost more than those launches
take. They need the predictions themselves fused in the window, which [launch-fusion.md](launch-fusion.md) does.

A selection of 10,000 stations ran the stencil 3.3 times per tile and took 52 CPU-s, because each block of points read most
tiles. Extracting the distinct points tile by tile takes 0.8 runs and 19 CPU-s.

Slices of one tile each ran its function, because equal kernels were shared only for equal regions: `np.gradient` along
a series ran it 6 times. Regions that need the same tiles now share one run. `to_netcdf` ran it twice in deferred mode,
because it waited for the held launch although its staged file is invisible.

## Results

`python -m benchmarks.small_cluster --rounds 1 --warmups 0`, at the commit "Give a forwarded pass versions of its own". Each
figure is one verified run on a shared 32-core host at a load average of about 36, so ratios below 1.3 are within the noise.
Runs per tile are those of the stencil and of each filter. The xarray version's stencil is built in.

| Capacity | Array version | Reads | Runs per tile | xarray version | Reads | Runs per tile | Dask |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9 | 17.8 s | 1.0 | 1, 1 | 21.0 s | 1.0 | 1 | 27.2 s |
| 6 | 17.9 s | 3.7 | 1, 1 | 24.2 s | 3.7 | 2 at most | 32.7 s |
| 3 | 37.9 s | 8.2 | 4.8, 3 | 29.8 s | 7.9 | 2 | Stopped after 60 s |
| 1 | 60.7 s | 9.1 | 4.8, 3 | 34.1 s | 8.4 | 2 | Stopped after 110 s |
| 0.25 | 70.5 s | 17.1 | 4.8, 3 | 46.8 s | 10.7 | 2 | Stopped after 110 s |

Without the cache, the array version missed M7 at capacity 3, with 2.1 times the time at 9 against 1.5. One copy of the data may then take 1.04
times the archive, so no result is stored, and the second sum and the writer each run the whole chain again.

`python -m benchmarks.large_archive --nodes 2 --cores 2 --memory-mib 384 --rounds 1 --warmups 0`, with a Blosc archive of 3.8 GB.
Each figure is one verified run on two cores that other work shared. Dask has the same memory limit, at which its workers
pause and spill, so the ratios overstate the gap to a Dask with enough memory.

| Analysis | One time step per chunk | Dask | Chunks of a year | Dask |
| --- | --- | --- | --- | --- |
| `apply_ufunc`, then a mean | 6.0 s | 57.7 s | 6.5 s, one read | 29.4 s |
| `map_blocks`, then a mean | 11.6 s | 71.3 s | 8.1 s, one read | 30.2 s |
| Detrending, then `to_zarr` | 67.3 s | Stopped after about 6 minutes | 37.4 s, 4.7 reads | 65.0 s |
| The same in deferred mode | 42.4 s | | 28.9 s, 2.3 reads | 68.3 s |

## Left

- xclim's `maximum_consecutive_dry_days` on chunks of a year is refused as having effects if its result does not fit. Two causes
  in its imports are gone: `mkdir` of an existing directory, and Numba's probe of its cache. A third remains: compiled code
  calls `socket(AF_UNIX)` while `numpy_groupies` is imported. It is not the lookup of the user. Next: let the unconfined
  executor only import the function's modules, and confine a fork of it.
- A loop of `x = x - f(x)` doubles its description per line, and was refused before 14 lines, because expressions were trees.
  [Shared subexpressions](shared-subexpressions.md) have since made it linear.
- Consumers that need another order than that of the function's tiles multiply its runs, because passes nest. On whole
  series of 5 times the capacity, a Boolean selection ran it 11 times per tile, `rfft2` 8 times, and a flat sort more than
  150 times before it was stopped. Most reductions, scans, windows and selections run it once.
- In deferred mode, `store` into a target that only the client can write runs the function twice, and a grouped mean whose
  tasks cut across the function's tiles ran it 1.7 times.

# Memory and speed of built-in kernels on large tiles

## Problem

A block is limited to 1/128 of an executor's memory in elements, but it has at least one tile. A node leaves a quarter of
`memory_limit` for temporaries. `benchmarks/operation_memory.py` runs 34 operations on 1.25 times the memory of two nodes
of 512 MiB. With stored tiles of 66 MB, which is an eighth of a node, twelve exceeded the limit. With tiles of 1 MB from a
file none did.

## Options

- **Refuse such tiles.** That would refuse the 64 MB tiles of the design point on small nodes, where they had worked.
- **Blocks smaller than a tile.** A user function would then fetch its tile from several nodes on every launch.
- **Strips inside the task**, which was chosen. The blocks and the transfers stay as they are.

Strips cannot be applied to every stage in the executor, because some kernels, such as those of columnsort, treat a block
as a unit. The blockwise lowering opts in: it already divides its loop arbitrarily, so its kernels treat the elements of
the loop independently. The array tests also pass with strips of four elements.

| Operation | Peak before | After | Change |
| --- | --- | --- | --- |
| Station lookup | 281% | 75% | It keeps the layout of its base |
| `isin`, many keys | 214% | 85% | Strips of the blockwise kernel |
| Mean over a sliding window | 195% | 71% | Windows are read in strips (152%), and results are finished in strips |
| `gradient` | 169% | 73% | The block is not copied together with its halo |
| `rfft`, `rfft2` | 146%, 139% | 89%, 80% | Strips of the blockwise kernel |
| `topk` | 136% | 90% | No candidates are stored for tiles that are as short as k |
| `isin`, large table | 121% | 81% | A block sum reads a large tile in pieces |
| `median` | 120% | 93% | Strips of the blockwise kernel |
| `svd` | 110% | 96% | Groups of half a block |
| `reshape`, `normal` | 102%, 103% | 99%, 99% | None: they hold two tiles' worth, and the peak varies around the limit |

From a file in 66 MB chunks only the window mean was above the limit, at 115%, because one piece spanned the window. Read
chunk by chunk it takes 97%. With stored 1 MB tiles and two executors per node, `topk` reached 104% in one run and 83% in
another; that was not explained.

The peak is the proportional anonymous and shared memory of a node with its executors, sampled every 0.1 s, so a shorter
spike can be missed.

## Strips did not make the main job faster

In 32 tiles the main job is limited by memory bandwidth, so it seemed that its contractions should gain from keeping the
cast mask and the result of `where` in the cache. CPU-seconds for the 1 GB array, with 16 processes at once:

| Kernel | Whole tile | Strips of 3 or 6 rows | Strips of 8 time steps |
| --- | --- | --- | --- |
| Gram matrices from the mask | 0.40 | 0.40, 0.34 | 0.28 |
| Moments, with `where` | 0.68 | 0.97, 0.92 | 0.62 |

The best case saves 0.2 of the job's 17 CPU-s, and was not built. Replacing `np.where` by arithmetic on the bit patterns
takes 0.40 CPU-s against 0.37 for a land mask. It wins only for a random mask, with 0.49 against 1.47. Formulas have since adopted it
([lazy-results.md](../decisions/lazy-results.md)).

Before the digest was computed during the copy, the job took 1.51 s on 16 quiet cores (1.43 to 1.72 in six runs), against 2.64 s for precise and 2.03 s for pipelined
Dask, and 0.44 s for its roofline. The executors' CPU time, with a commit after each step:

| Step | CPU-s | Mostly |
| --- | --- | --- |
| Read and rechunk | 1.6 | Two copies, and two digests |
| Climatology | 2.4 | Four passes |
| Regression | 2.6 | `where`, the cast of the mask, and packing for BLAS |
| Stencil | 3.2 | The user's function, and the copies of its halo and its result |
| Filter, four times | 5.0 | The user's function; copying its result is 27%, and the digest 13% |
| Global mean | 1.1 | Two passes |
| Write | 3.0 | Compression |

Three times precise Dask is 0.88 s, or 14 CPU-s on 16 cores. The stencil, the filter, the read and the write take 12.8 of
them, so faster built-in kernels cannot reach it. What could be gained there was about 1.5 CPU-s from letting a user
function allocate its result in the arena, and 1.2 from hashing a block while it is copied: copy and digest take 0.38
CPU-s one after the other, and 0.22 in strips.

The digest in strips was then built, and `map_overlap` stopped copying an operand that its function does not receive. The
job then took 1.52 s (1.41 to 1.72 in nine runs), against 2.77 s and 2.02 s for Dask, so the expected gain did not show in
the wall time. Only the first run improved, from 1.90 s to 1.64 s. Why the later runs did not is not known.

## The last three operations (T9)

With tiles of 66 MB, on one and on two executors per node, one run each:

| Operation | Before | After | Change |
| --- | --- | --- | --- |
| `reshape` | 101%, 99% | 78%, 83% | A function of a reshaped view runs in strips |
| `normal` | 108%, 102% | 79%, 87% | A large tile is drawn in strips from one stream, into its block. The values are the same |
| `topk` | 101%, 97% | 85%, 85% | Its lanes are cut to the size of a block |

With tiles of 1 MB all three stayed between 82% and 91% before these changes, so the earlier 104% of `topk` did not recur.

## All operations again

Running all 34, and not only those that had changed, found three above the limit with tiles of 66 MB. One run each, on one and on
two executors per node:

| Operation | Before | After | Change |
| --- | --- | --- | --- |
| `widen` | 101%, 101% | 78%, 65% | A function without `out=` runs in strips on a large block |
| `nanstd` | 105%, 104% | 85%, 84% | A reduction reads strips from the blocks, and does not join them first |
| `nonzero` | 94%, 105% | 79%, 81% | Strips |
| `svd` | 99.8% on one | 89%, 92% | Groups of a third of a block |

At af6188e the highest of 170 runs (both tile sizes stored, on one and two executors, and 66 MB chunks of a file) is 96.8%, for
`isin-table` with tiles of 1 MB. `svd` of the 1 MB tiles is refused before it launches, because its stacked triangles exceed a task.

## A task that needs memory from a full arena (T9)

`operation_memory --layout large --input cached --operation nanstd` took a node of 512 MiB to 121% of its limit. Sampling each process
there, and in runs on two hosts, showed four causes, of which only the first had been suspected.

| Cause | Change | Peak, one run each on a loaded host |
| --- | --- | --- |
| The arena held only blocks without segments, so nothing could be evicted. Blocks that arrived during the task could also take back what had been freed | The task waits for their write, and the memory stays reserved until it ends | 121% to 115%. With stored input, `fft` 98% to 94%, `median` 98% to 90% |
| A task read 6 MB of a recomputed result and was estimated at 36 MB. It computed tiles of 66 MB, and its executor held up to 236 MiB | The estimate is at least five tiles of a recomputed function. With four, `sort-flat` reached 103% | 115% to 91% with four. The operation then took 8 to 10 s instead of 6 s |
| Between hosts, parts of 16 to 64 KiB travel in messages, and the reader could request a quarter of its arena. The owner's send buffers held up to 91 MiB | Such parts count four times in the reader's budget, like smaller ones | `unique` with `--hosts 2 --executors 2`: 100% to 87%, 90% and 91% |
| `nonzero(x > 0.9)` of a file was estimated by its mask, a quarter of what it reads, so two tasks ran at once | An operand counts in the widest dtype of its files | With `--input file --hosts 2 --executors 2`: 102% to 70%, 73% and 72% |

Options for the first cause:

- **A smaller arena.** Every job would spill earlier, for the sake of tiles that are an eighth of a node.
- **A lower threshold for write-behind.** It writes blocks that no task needs evicted, and still races with the task.
- **A durable write of the oldest blocks.** It adds an `fsync` that eviction does not need, and its segments cannot be deleted when the disk limit is reached.
- **Waiting for a batch of write-behind**, which was chosen.

The wait cannot deadlock, because it depends only on the node's writer thread. The task is ready again and holds no pin, so a squash
or a new epoch cancels it like any other ready task. Without a batch there is no wait, which covers pinned blocks, a full disk and the 5 s
after a failed write. The timeout of 10 s belongs to the batch: with a timeout per task, one stalled write would have cost every task 10 s.
In all these cases the task runs and may exceed the limit, as it did before. Failing the launch on an estimate would refuse jobs that fit.

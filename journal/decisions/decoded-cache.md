# A cache of decoded chunks

**Problem.** A reduction runs at its line, so an analysis that uses a variable on three lines decoded it three times,
where Dask's single graph decodes it once. Decoding a Zstandard chunk of 7.8 MB takes 23 ms, and its NaN-skipping mean
takes 3.7 ms. The quadratic mean of two variables was as slow as Dask.

## Options

| Option | Why not, or why |
| --- | --- |
| Fuse sibling reductions into one stage | The first has raised or returned before the second is known. An anomaly depends on its climatology, so it could not fuse anyway |
| Store the variable at its second use | A stored array is copied to a second node, and the second use is often the last |
| One cache per node, in shared memory | Hits would not depend on the executor, but eviction needs a protocol between processes that may crash, and user code could write to it |
| A faster Zstandard binding | zstandard, cramjam and imagecodecs took 19 to 23 ms, like numcodecs |
| A least-recently-used cache in each executor (chosen) | The decoded array is kept as it is, so an entry costs no copy |

Only streaming kernels add entries. A rechunk stores its input anyway, and caching that too would add to the main job's
peak memory. A hit repeats the check of the file's change time, so a changed source raises as it does without the cache.
The key includes the time of opening, and benchmark runs therefore share nothing.

## Gain by itself

Compressed megabytes read by analyses of B1 at the large size, on 3 nodes of 2 executors. The ranges are those of runs
in which launches overlap.

| Analysis | Without | With | Each variable once |
| --- | --- | --- | --- |
| Quadratic mean | 637 | 318 to 436 | 318 |
| Eulerian mean | 773 | 466 to 592 | 466 |
| Anomaly mean (the one-pass weighted mean saves a third) | 443 | 147 | 147 |

Its gain in time was not measured by itself on quiet cores.

## What went wrong

- A hit needs the same executor. When launches overlap, an executor that finishes early took its neighbor's next block.
  A task now prefers its usual slot among the ready tasks of its stage: the quadratic mean went from 465 to 407 MB. An
  executor that is a whole launch ahead still takes its neighbor's block, which costs bytes but is not on the critical path.
- Grouped reductions put the chunks of a group next to each other, which sent them to other executors than the next
  line did. A file that fits in the caches now stays in order, if its partial states are under an eighth of it.
- Spreading narrow loops over the cluster by a hash of their source separated `u * u` from `u * v`, and lost every hit at
  the small size. It now applies only if a third of the executors would be idle.
- The first capacity was 1 GiB. Filling it cost 1.5 ms of page faults per megabyte on a virtual machine, half as much as
  decoding, in each of the first runs. It is now 256 MiB.

## Misses that remained

A separate machine, 6 of its 8 cores, large size. Each figure is the median of three or five runs on one cluster, and the two versions
alternated. The host's speed varied by about 20%, so the bytes are more reliable than the times.

| Cause | Change | Analysis | Before | After |
| --- | --- | --- | --- | --- |
| The executor that finished first took its neighbor's next block. That was on the critical path after all: a hit takes 35 ms, and a miss 300 | A task waits up to 0.1 s for the executor that has read one of its files in that block | Quadratic mean | 457 to 497 MB, 802 to 1,110 ms | 365 to 385 MB, 479 to 537 ms |
| 49 chunks were five blocks of 9 and one of 4, whose executor got a whole launch ahead | The blocks of a streaming task differ by at most one chunk | Quadratic mean | 365 to 371 MB, 506 to 560 ms | 334 to 345 MB, 386 to 529 ms |
| | | Eulerian mean | 667 to 685 MB, 962 to 1,113 ms | 617 to 686 MB, 732 to 891 ms |
| Three variables just exceeded the cache, and each miss of the next scan evicted the chunk that followed | Sources that the task does not read are evicted first | Eulerian mean | 623 to 671 MB, 811 to 974 ms | 534 to 559 MB, 754 to 853 ms |

Each variable once is 334 MB for the quadratic mean and 489 MB for the Eulerian one. The first row also includes about 12 ms of faster opening.

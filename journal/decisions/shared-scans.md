# Reductions of one array in scratch share a pass

## Problem

The main job has three groups of reductions over one array: twelve monthly means, the two sums of the regression, and the two of the
global mean. Each read the array. A monthly mean could skip pages only on a file system, and only while a row of a tile
has 8 KB. On MinIO the twelve means read 11.3 times the data, and so would a tile of hourly series at 30 TB on any store.

## Options

| Option | Verdict |
| --- | --- |
| Fuse them in the batch | A launch that reads a source can fail, so in precise mode it has finished before the next is known |
| Let the node run block k of several launches in a row, with a cache | Nodes admit tasks in the order of stages, and the cache would hold a tile between tasks |
| Buffers in passes, as for a rechunk | A barrier per slab, and one task per reduction and block |
| Kernels in threads that advance in lockstep | It would cover long streaming tasks too. But the error state and the warning filters belong to the process |
| **One unseen launch with a combined stage** | Chosen. Forwarding already predicts launches with a fork, and lets them adopt results |

## Decisions

**All reductions of an array in scratch have its blocks,** whether or not they share a pass. The order of a sum then does not depend
on a prediction. It also gave the global mean 72 tasks instead of 3, on 4 executors. If the partial states would exceed 6% of the array, the
reduction keeps its long tasks and shares nothing. That is the case for a global mean over tiles of two cells, as at 30 TB.

**Each sibling runs through its own stage, reader and environment** inside the task, so that its bits and warnings are its own.
The shared block is a read-only array in the executor, from which the reads of scratch are served.

**Any failure discards the pass.** The siblings then run one by one, and predict nothing more.

**Files are left out.** Their reads must detect a change at each line, and the decoded cache covers the small ones.

## Which results of a chain are dead

A fork used to report dead results only with the next launch, so a loop at the end of a cell wrote its last two results. A first fix guessed
that the loop drops its last input too. A wrong guess would have turned a stored array into one that is computed again. The fork now
sends a message when a result dies, and counts a result as live while a copy of it exists.

The gains are in [the measurements](../measurements/scratch.md).

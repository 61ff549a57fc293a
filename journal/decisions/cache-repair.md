# Cached results after the loss of a node

## Problem

A new epoch emptied the [cache](result-cache.md). The loss of one node of eight made the main job decode its archive up to 7 times
and run every function on all tiles again. On 600 nodes it would repeat 600 times what was lost.

## Options

| Option | Verdict |
| --- | --- |
| Keep the launches that filled the cache after their commit, for the restricted replay | Rejected on paper: a second log, with the digests of every block, for as long as a result lives |
| Repair every result at the start of the epoch | Rejected on paper. Most are earlier values of a variable, and each would decode the archive |
| Let the next launch patch the holes | Rejected on paper: the launch that was running has already been planned |
| The first reader waits while the result's expression is evaluated into the missing blocks | Chosen. It needs no history, and the expression verifies each function against its digests |

A lost block of a rechunk needs every chunk, so the archive is decoded once, by all nodes, into a buffer with only the needed rows and
columns. If at most half of the nodes took over blocks, all nodes compute them and those copy them. Any fault, a cancellation or
another epoch during the repair discards the result, and the launch takes its ordinary plan.

A replay of an uncommitted launch may now use its cache plan again. The program cannot have seen such a launch.

## What went wrong

- The nodes that take over shards fill up first. A full node emptied the cache, and now first evicts what the launch does not read.
- I then learned a margin from each such failure, which still repeated one launch per epoch. Evictions now count the bytes of each member.
- The same failure without a loss showed that `sum(axis=2)` copied a third of a cached array between nodes, to save partial
  states of 2% of it. Its tasks now keep the cached blocks for states of up to 5%.

## Results

The array version on 0.52 GB in 72 tiles, on 8 nodes of one executor, with arenas as at memory 6 and full size. The nodes shared four cores
of a loaded machine, so a loss took no cores away. Each run ended with the same sums. Before, two runs at the parent of
09041362; after, three at 9d12f51a, which has other changes too.

| One node is killed in | Nothing | Regression | Stencil | Filters | Writer |
| --- | --- | --- | --- | --- | --- |
| Before, s | 5.5, 6.3 | 12.0, 10.8 | 11.2, 8.9 | 11.3, 10.7 | 9.9, 8.3 |
| The repair alone, s | 5.6, 7.1 | 6.3, 6.4 | 6.0, 5.8 | 9.3, 6.7 | 6.9 |
| After, s | 4.7, 5.3, 5.7 | 5.5, 6.6, 5.4 | 5.9, 6.2, 5.8 | 6.4, 6.5, 6.3 | 6.1, 6.4, 6.2 |
| Decodes, before and after | 1, 1 | 5 to 6, 2 | 7, 2 | 7, 2 | 2, 2 |
| Repeated calls of functions, before and after | 0, 0 | 720, 0 | 137, 0 | 497, 8 | 360, 40 |

By the medians a loss costs 1.04x to 1.21x, and cost 1.5x to 1.9x. No run had more than eight nodes.

## Left

- A function that was replacing its input cannot resume: the freed blocks would be missing too, and their buffer does not fit.
- A shard that moves to a joined node is computed again, although its former holder has the blocks.
- Each damaged result that is read decodes the archive by itself.

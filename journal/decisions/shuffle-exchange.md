# The first level of a shuffle into scratch stays in memory

## Problem

On 16 machines the rechunk took 71 of 232 s and moved 119 GB for 50 GB of data. An executor with 118 MB holds six maps, so the plan had three
levels: three writes and two reads of the array. Its last level left 13 fragments per tile, and each later reader pays a request for each. A stencil pays four.

## Options

Counts for the job up to the stencil: 4.15 GB in 162 tiles, two nodes of 778 MB with four executors, MinIO. The plain plan has two levels there.
Bytes are multiples of the data. CPU seconds are single runs on a loaded machine, before the [relays](scratch-relays.md).

| Plan | Rechunk: read, written, between nodes | Requests | Nodes' CPU-s | Server's CPU-s |
| --- | --- | --- | --- | --- |
| Two levels (before) | 0.75, 0.80, 0 | 30,500 | 147 | 114 |
| Exchange and one level | 0.37, 0.42, 0.50 | 31,300 | 141 | 101 |
| **Exchange and two levels** | 0.75, 0.80, 0.50 | 13,400 | 129 | 69 |

The fewest bytes were the wrong goal. With one level a tile has as many fragments as there are slabs, and the requests of the climatology,
the regression and the stencil took back what the rechunk had saved.

## Decisions

**A slab of source blocks stays on the nodes, and each writer gathers its object from all of them.** No block is copied in between. A slab waits
for the writers of the last but one, so reads overlap with writes. In the order of stages each slab ends before the next begins, as recovery expects of passes.

**A cost model chooses among the plain plan and the exchange with each number of levels.** A level costs three reads, an exchange one, and a request as much as
the least range. A result is assumed to get six requests per fragment, and a temporary two. A shuffle with one level never has an exchange.
For the 16 machines it plans two levels instead of three, and fewer fragments.

**A slab has a fifth of the budget.** With a third, the job up to the stencil took 45 s instead of 50 in single runs, and 49 s without an exchange.
But the driver does not know the memory of the stores' clients, and two such slabs beside them exceed a node of 778 MB by arithmetic.

## Not built

| Idea | Why not |
| --- | --- |
| The buffers of ordinary passes | They have a barrier between reading, exchanging and writing |
| One index of pages per column of objects | It saves about half of a stencil's requests, but so do larger fragments |
| Each halo stored beside the fragment that needs it | The neighbors are in other objects, which the writer lacks |

# Kernels that a program uses more than once

## Problem

`x = x - f(x)` holds the previous line twice, once below the kernel `f`. A `Graph` had only views and arithmetic as steps, so
with `rolling`, `cumsum` or a user's function the description and the work doubled per line. An archive that did not fit was
refused at 14 lines.

## Options

| Option | Verdict |
| --- | --- |
| Shared nodes everywhere: a visited set in each traversal, and references in the encoding | Rejected on paper. About 20 traversals change, the depth still reaches the recursion limit, and overlapping halos still need a plan |
| Store the shared node | It does not fit |
| A sliding window per step, which keeps each halo between pieces | Rejected on paper. With 4 MB per time step, 50 lines with a halo of 4 hold 800 MB |
| **Kernels as steps, with cells planned for all of them** | Chosen. A cell is evaluated step by step, each step once |

Cells start as the file's chunks. The planner measures the work for a cell in the middle, doubles it along an axis while that
saves 10%, and then halves the cheapest axis until it fits. Halos that add up thus turn time steps into series, which passes
deliver. A scan drops its carries and takes whole lanes, so later scans need no pass at their line. A plan visits every step, so
it is repeated only when the number of steps has doubled, or when a kernel needs a longer cell or another whole axis.

A tree of up to four kernels stays a tree, because it streams with its halos and carries, as xclim's run lengths do. With a
user's function the limit is 16, since forwarding and the cache do not look inside a `Graph`.

## Result

A mean over time after n lines, on 365 x 360 x 720 `float32` (378 MB) and two nodes of 256 MiB, in seconds. One run each, on a
shared host with a load of about 15.

| `f`, and the chunks | 5 lines | 10 | 20 | 40 | MB read at 10 and 40 |
| --- | --- | --- | --- | --- | --- |
| `rolling` in time, steps | 2.6 | 4.0 | 6.5 | 9.4 | 1425, 1425 |
| `rolling` in time, series | 1.7 | 2.4 | 4.8 | 8.9 | 180, 180 |
| `cumsum`, steps | 2.8 | 2.5 | 4.0 | 6.4 | 1425, 1425 |
| `cumsum`, series | 0.9 | 1.7 | 3.3 | 5.6 | 180, 180 |
| `rolling` in space, steps | 2.1 | 4.4 | 8.1 | 14.2 | 712, 712 |
| `rolling` in space, series | 3.7 | 6.7 | 9.5 | 12.4 | 300, 540 |

Each further 100 lines, up to 400, take the driver 0.11 to 0.40 CPU-s, and add 800 or 1,100 terms.

## Wrong guesses, and limits

- Halving a cell below the tile of a user's function saved no memory, and ran the function twice. A cell is now halved only if
  its largest region shrinks.
- One kernel in space followed by a loop in time needs the whole array for any cell, so nothing was folded, and the tree doubled
  again. The earlier kernels now stay an operand, which a pass buffers.
- A program that keeps alternating between such axes nests its passes, and its time multiplies with each alternation. Without
  room for an intermediate result I know no way around that. Seven of 24 random programs of that kind did not finish in 50 s, so
  the property test draws only kernels along time, and a separate test has one change of axis.
- A user's function runs at its line, so a loop of n of them that is not cached takes n² / 2 runs per tile.
- Cells for a function of several kernels were those of its first operand. With a rolling window beside a function of whole
  series (`interpolate_na` with `limit`), each time step ran that function again. They now follow the coarsest kernel.

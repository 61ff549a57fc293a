# Private tiles without a copy

## Problem

A function that is not provably stateless may write to its tiles ([shared-tiles.md](../bugs/shared-tiles.md)), so each tile was copied
before the call. That was 6.4% of the task samples of the main job, five passes over the array, on a machine that is bound by its memory.

## Options

| Option | Verdict |
| --- | --- |
| Pass the read-only block, and repeat the call with a copy after a segmentation fault | The first call's output and effects would repeat, and the executor is lost |
| Prove more functions stateless | It cannot cover compiled libraries, which most functions call |
| Pass memory that is already private: an assembled operand, or the contiguous copy of a strided tile | Chosen. The reference count shows that no cache or other operand holds it. The first block is excluded, because its first tile may run again |
| Map the tile's range of the arena again with `MAP_PRIVATE` | Chosen from 8 MiB. The kernel copies a page when it is written |

CPU seconds per GB to obtain a tile of 32 MiB and add 1 to it, one run on a loaded machine:

| Arena | The result goes to | Copy | Private mapping |
| --- | --- | --- | --- |
| Huge pages | Another array | 0.31 | 0.22 |
| Huge pages | The tile | 0.23 | 1.21 |
| Small pages | Another array | 0.30 | 0.38 |
| Small pages | The tile | 0.23 | 1.18 |

A function that writes its whole tile would lose, so a call with more page faults than half of the tile's pages gives that code 32
ordinary copies. A wrong guess costs only time. Without huge pages (Linux before 6.1) a reader loses 0.08 CPU-s per GB on one core; that
case was not measured with the memory saturated.

Unwritten pages follow the block, whose memory is reused after the task. A retained tile is detected as before, and its executor runs no
further function. Tasks with external effects still get real copies. Tiles in another node's arena, in the overflow file or in a segment are copied.

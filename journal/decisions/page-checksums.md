# Page checksums for spilled blocks

## Problem

With memory of half the data and a large disk, the processes of the main job read 69 times the data
(`benchmarks.beyond_memory --memory 0.5 --disk DIR --cores 4`, 4.15 GB). The archive was decoded once. The rest were
checksums: every reader of a part of a spilled block verified the whole block. A shuffle has one reader per target
block, a stencil nine per block, and twelve monthly means twelve.

## Options

| Option | Verdict |
| --- | --- |
| Remember that a block was verified | Its pages can leave the page cache and return corrupt, and a device changes no modification time. With data larger than the host's RAM, one verification per reader would still be needed |
| Verify only pages that `mincore` reports absent | Readahead, or another reader, brings in pages that nobody has verified |
| Load the block into the arena for its readers | Each target of a shuffle needs every source, so the sources would be loaded once per arena of targets |
| A vectorized checksum per 512 bytes | Not built. What NumPy computes quickly is a linear sum, which misses two flips of the highest bit. That bit is a sign |
| **XXH3 per 4 KiB, in a table after the block** | Chosen. Every byte that a reader uses is still verified at each use |

The table only accelerates. A mismatch leads to the checksum of the whole block, so a corrupt table loses no data and
needs no checksum of its own. Each entry is combined with the block's checksum and its index, because a lost write in the
overflow arena could otherwise leave the pages and the table of an earlier block, which match each other.

The transfer process verifies what it sends, and the node no longer reads the block before a lease. After a failed read, the
reader's next request makes the owner verify the whole block, which it then discards. A report from the transfer process
was rejected: a read that is served after its lease has ended looks like corruption, and would start an epoch.

## Strips of columns

A tile of 126 columns uses 504 bytes of each page of a block of whole maps, so the shuffle still read 7.8 times the data.
If the input and the result of a file's shuffle exceed the memory, the stage that decodes the file now stores up to 16
versions, one per range of the readers' columns. That costs one copy in memory, and the shuffle reads 3.0 times the data. It
does not apply to a stored array, or to a file whose chunks divide the last axis.

## Cost

Writing a segment takes 0.76 CPU-seconds per GB instead of 0.57. [Spilling the main job](../measurements/spilling.md) has the gains.

## A wrong guess

The bounding box of a task's reads seemed enough. `anomaly[months == month]` reads every twelfth row of a box that is almost
the whole block, and the climatology still read 11.4 times the data. `primitives/sparse_reads.py` now finds the selected rows.

# Shuffles and large results go through scratch

## Problem

With memory of half the data and no disk, the main job read its archive 56 times. A rechunk that did not fit stayed an
expression, so each consumer shuffled again, in passes that each decoded the whole archive.

## Decisions

**An array in scratch is a `Source`.** Its description is a random name and two grids, and the pages of each object follow
from those. Views, lazy arithmetic, publication and recovery needed no new node type. The alternative was an index of content
hashes, stored on the nodes. It gives lifetimes for free, but a source with a child breaks every test for a leaf, and
the array would be lost with two nodes.

**A separate task writes each block.** A user's function runs confined, and cannot create a file. Its block is written by
a built-in task on the same node, which moves to an unconfined executor as remote reads do, and is then released. Issue
order bounds the memory, so there is no barrier between slabs. Allowing one combination of `open` flags in the filter
would save that task on a file system, but not on an object store, and the writer reads the block in place anyway.

**Objects are created conditionally, and a repeated write compares values.** Overwriting lets an evicted node change a
value after the commit. Keeping the first object is wrong too: it may come from a dispatch that was discarded for a
stale result or an expired lease. With the comparison, each object equals the output of the task that counted. On a
difference the launch starts again under a new name, which costs an irreproducible function its finished work.

**Lifetimes come from the descriptions.** A thread deletes each name that no committed value, snapshot or uncommitted
entry mentions. Names begin with the client's epoch, so a replaced client cannot delete its successor's arrays.

**Checksums cover pages of rows, and fragments repeat their faces.** With one checksum per fragment, each of the twelve
monthly means would read the whole array, and a 3x3 stencil would read it nine times.

**A function's result always goes to scratch if not even one copy fits.** The number of its consumers is unknown, and a
cost model would make the decoding count depend on a guess. The exceptions are results that a fork sees the program drop:
those inside a chain, and the one in `f(series).mean()`. They are forwarded if they depend only on stored arrays and scratch.
See [mispredicted drops](../bugs/mispredicted-drop.md).

**Pages are compressed.** Seconds per GB on tiles of anomalies with 40% land, in pages of 63 KB:

| Codec | Size | Encode | Decode |
| --- | --- | --- | --- |
| LZ4, acceleration 1 | 0.58 | 1.1 | 0.32 |
| **LZ4, acceleration 30** | 0.60 | 0.3 | 0.15 |
| **Blosc, shuffle and LZ4** | 0.42 | 0.9 | 0.40 |

The fast one finds only the mask, and saves as much copying and hashing as it costs. A writer uses it only after it has measured more than
500 MB/s. Sizes vary, so an object begins with a table of its pages, of which a process caches 4 MB. Fixed offsets with holes would
need no table, but an object store would receive the holes.

**On an object store, pages are large and faces are stored once.** Ratio, and seconds per GB to encode and decode, for smoothed anomalies with 43% land:

| Blosc with a byte shuffle | Page | Size | Encode | Decode |
| --- | --- | --- | --- | --- |
| LZ4 | Any | 0.465 | 0.56 | 0.22 |
| LZ4 with a bit shuffle | 64 KB | 0.448 | 0.68 | 0.46 |
| Zstandard 1 | 64 KB | 0.415 | 2.0 | 1.1 |
| Zstandard 1, in one block | 256 KB | 0.397 | 1.5 | 0.73 |
| **Zstandard 1, in one block** | 512 KB | 0.370 | 1.2 | 0.42 |

Zstandard was first rejected on the figures of small pages. It has one code table per 128 KB, so only in a large page does each byte of a float get its own, and the
random bytes are skipped. It saves 9% to 20% of the bytes, and is used below 150 MB/s per writer. With the store on the same cores it gained no time, and took 10% more CPU time.
The faces of a tile of 24 by 24 added 17% to each write. An object with one tile now stores its interior and its faces, and a reader joins them. Reading one map of such an
array then takes up to five requests and about 400 KB per tile, instead of one and 30 KB. Together the two lowered the bytes of the stencil's result from 0.62 to 0.42 of the data.

**Writers have their own slots.** In an ordinary slot, a writer left its core idle during `fsync` or an upload, and the change to the
unconfined executor released the confined one's heap after every block. No other task starts while a writer waits for a slot.
Syncing in a later stage was rejected on paper: a node that dies before it leaves an object that has a name and no bytes.

**Ranges on a file system may be as small as 256 KB**, and 1 MB on an object store. A merge level costs a whole write
and read. Neither threshold was measured on a parallel file system.

## Wrong guesses

- A runahead fork continued after an exported launch. Its predicted consumer does not wait for objects as it does for
  blocks, so it adopted a `ScratchError`. The fork now ends there.
- Deletion in the background was assumed to be soon enough. On a real full file system, a retry directly after `del`
  failed again. A launch now waits up to 5 s for pending deletions.
- Reading only the selected pages was assumed to suit object stores too. With one request per row, the job on 1 GB had
  not finished after 100 s. Nearby ranges are now [one request](s3-transfers.md).

The figures are in [the measurements](../measurements/scratch.md).

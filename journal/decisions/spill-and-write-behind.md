# Spill and write-behind

## Problem

Allocation must not wait, data of three times the memory limit must stream, and optional writes must never cause
an allocation to fail.

## Is the overflow arena enough?

One process wrote 3 GiB in blocks of 16 MiB to a store with 1 GiB of memory; three alternating runs on a shared
virtual machine with ext4.

| Design | Write, GB/s | Read back from the page cache, GB/s |
| --- | --- | --- |
| Overflow arena only | 0.44, 0.43, 1.21 | 8.8, 12.2, 12.5 |
| Also write-behind above 75% of memory | 0.51, 1.87, 2.73 | 5.3, 7.7, 8.8 |

With write-behind, a task writes to recycled memory and a second thread does the file I/O. Reads are slower
because a segment has a checksum to verify. Three later runs of this design wrote at 0.78 to 1.01 GB/s, so the
size of the gain is uncertain. Both mechanisms are kept. The page cache held all the data; a machine on which it
does not was not measured.

## A write holds no pin

A pin would keep the memory of a freed block allocated until the disk had finished, and an allocation could fail
meanwhile. Instead the event loop sets a cancellation flag before it recycles the memory, and the writer checks
the flag after its last read and before it renames the file. Checking only on the event loop, after the rename,
would be wrong: a crash in between would leave another block's bytes under a valid name and a valid checksum.

## Eviction

Evicting in pure least-recently-used order can empty the arena without producing a contiguous range, and the
evicted blocks would then hold the disk space that the overflow arena needs. The store extends the oldest block to
its free and evictable neighbors, and evicts only if that range is large enough.

## Durable batches

Writing all files and then calling `fsync` on each made 1,307, 1,257 and 1,281 blocks of 8 KiB durable per second.
Starting the writeback of every file first with `posix_fadvise` gave 1,396, 2,490 and 2,261. The store uses
`sync_file_range`, which does not drop cached pages: 2,438, 2,405 and 1,883. `syncfs` was not tried, because it
would wait for the overflow arena and for every other writer of the file system.

## Mistakes found in review

- A block whose last name was discarded during a hard-link job lost its segment although it was still pinned.
- A copy that failed with `EMFILE` was reported like corruption, on which the owner deletes the segment. Such
  errors are now retried.
- The checksum was computed through the mapping, where a bad sector raises `SIGBUS` in the node. It now uses `read`.

# Copying a block between two nodes of one host

## Problem

Replication within a host is on the commit path. Its roofline is memory bandwidth: 8 processes write mapped pages
at 30 to 60 GB/s on the test machine, and a copy also has to read.

## Options

GB/s in total, 512 MiB in blocks of 32 MiB between two memfds with small pages, one run each. *Unmapped* pages
exist but are not in the page tables of the copying process.

| Method | 1 thread: new, unmapped, mapped | 8 threads: new, unmapped, mapped |
| --- | --- | --- |
| `memmove` between mappings | 0.8, 1.4, 4.5 | 3.0, 8.0, 19.7 |
| The same after `MADV_POPULATE_READ` | 0.8, 2.1, 3.6 | 2.7, 11.3, 19.5 |
| `preadv` into a mapping | 0.9, 1.5, 3.9 | 3.2, 8.1, 16.1 |
| `pwrite` from a mapping | 1.1, 1.7, 2.9 | 1.0, 1.6, 2.9 |
| `copy_file_range` | 1.3, 2.0, 2.2 | 1.2, 2.4, 3.2 |

I expected `copy_file_range` to win, since it takes no page fault. It does on new pages with one thread, but
neither it nor `pwrite` scales, which is consistent with the inode lock that a write to the target takes.

## Choice

`memmove` through ctypes, which releases the GIL, in up to 8 threads. Huge pages (`arena-page-faults.md`) remove
the faults that populating would save: 16 blocks of 64 MiB are copied to recycled pages at 38.7, 19.7, 34.9 GB/s,
against 8.2, 19.6, 23.1 GB/s with small pages. On new pages they lose, 2.0, 1.5, 1.7 against 1.9, 2.8, 2.8 GB/s,
for the reason given there. A block is split into parts of 8 MiB, so a single one reaches 13 to 35 GB/s.

Blocks of up to 64 KiB are copied on the event loop. Per block, on recycled pages, two noisy runs each:

| Block | Event-loop time with a thread | Event-loop time inline |
| --- | --- | --- |
| 64 KiB | 147, 113 µs | 131, 18 µs |
| 256 KiB | 29, 45 µs | 291, 395 µs |
| 1 MiB | 58, 46 µs | 275, 163 µs |

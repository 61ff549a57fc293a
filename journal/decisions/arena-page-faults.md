# Page faults in the memory arena

## Problem

Every executor has its own page tables, and `shmem_enabled` is `never` on the test machine (a shared virtual
machine, 32 EPYC cores, load 2 to 10). With 8 processes, each wrote new shared pages at 0.4 GB/s, pages that
another process had used at 1.1 to 1.6 GB/s, and pages that it had already mapped at 5 to 10 GB/s. The allocator
recycles ranges between executors, so the middle case lasts until every executor has touched every page.

## Option 1: populate the range first (rejected)

GB/s per process, 1 MiB blocks, one run each. Blocks of 64 KiB and 64 MiB ranked the same with 8 processes,
except for a tie on 64 MiB writes.

| Case | Processes | Plain faults | `MADV_POPULATE_READ` | `MADV_POPULATE_WRITE` | `fallocate`, then populate |
| --- | --- | --- | --- | --- | --- |
| Read, existing pages | 1 | 5.4 | 3.1 | | |
| Read, existing pages | 8 | 7.0 | 1.2 | | |
| Write, existing pages | 1 | 1.6 | 2.9 | 2.0 | |
| Write, existing pages | 8 | 1.6 | 1.1 | 1.1 | |
| Write, new pages | 1 | 0.7 | 0.9 | 0.8 | 0.9 |
| Write, new pages | 8 | 0.4 | 0.3 | 0.3 | 0.2 |

I expected this option to win, and had reserved a header field for tracking populated ranges. It helps a single
writer and loses with eight. Read faults are already cheap, because the kernel maps the neighboring pages too.

## Option 2: one mapping with mprotect instead of two (not built)

The gain is bounded by the cost of the read faults in the second mapping: 3.9 to 7.0 GB/s on the first read
against 6.5 to 10.4 GB/s later, once per page and process. It would add two `mprotect` calls per output to every
task, and page granularity would leave the small inputs next to an output writable.

## Option 3: MADV_COLLAPSE (chosen)

This hint applies to one range of the caller's mapping and needs no system setting. It requires a mapping aligned
to 2 MiB and one present page per chunk. Once a chunk is a huge page, every process maps it with one fault.
GB/s in total, 8 processes, 2 GiB, three alternating runs:

| Blocks | Case | Small pages | Huge pages |
| --- | --- | --- | --- |
| 64 MiB | New pages | 3.0, 3.0, 2.9 | 21.2, 21.9, 7.4 |
| 64 MiB | Used by another process | 14.1, 10.8, 12.9 | 50.5, 40.7, 42.9 |
| 3 MiB | New pages | 3.3, 2.9, 2.4 | 18.5, 20.2, 12.4 |
| 1 MiB | New pages | 3.4, 2.9, 2.8 | 0.9, 1.0, 0.8 |

Releasing a 1 GiB arena also fell from 230 ms to 8 ms.

**The cost.** The figure for new pages is bimodal. The guest reports free blocks of 2 MiB to its hypervisor after
2 s, whereas small pages come first from fragments that are never reported. After an idle pause, 1 GiB took
2.6, 2.7, 2.8 GB/s with small pages and 1.4, 1.7, 1.5 GB/s with huge pages. At 6 GiB the fragments run out and
the two are equal: 1.5, 2.1, 1.8 against 1.5, 1.8, 2.0. So a small job on such a machine pays up to twice as much
for its first touch. In the table, the 1 MiB case was the first of each run to request huge pages, and probably
paid this cost for the later ones.

## Neighbors in one chunk

Consecutive blocks go to different executors at the same moment. In the first version all of them collapsed the
shared chunk: with 256 KiB blocks that allocated two huge pages per chunk, and up to two thirds of the chunks still
ended as small pages. A state byte per chunk, shared through the arena, allows two alternatives. GB/s on new pages,
four alternating runs:

| Blocks | Small pages | All collapse | One claims, the others write | One claims, the others wait |
| --- | --- | --- | --- | --- |
| 256 KiB | 2.7 to 3.0 | 1.4 to 2.1 | 2.1 to 3.1, mostly small pages | 0.5 to 0.9 |
| 1 MiB | 2.5 to 2.8 | 2.6 to 6.9 | 5.0 to 10.1 | 1.3 to 10.8 |
| 3 MiB | 2.6 to 2.8 | 3.0 to 7.3 | 4.7 to 14.0 | 12.0 to 13.1 |

Waiting serializes the writers of small blocks. The choice is to claim and wait, for buffers of 2 MiB or more.
The state bytes only affect speed, so they need no atomic update.

## What the node receives

Only executors and copies within a host requested huge pages. The parts of a shuffle and the second copies between hosts
were written by the node's loop into small pages, and every executor that read them took the faults again. The node is a
single writer, so it now requests huge pages for any part from 64 KiB. First run of the main job on 1 GB, four host
labels with TLS, three alternating runs on a quiet host:

| | System time of the nodes | Of the executors | Seconds |
| --- | --- | --- | --- |
| Before | 3.8, 2.1, 1.8 | 10.2, 2.1, 1.8 | 7.2, 5.5, 5.2 |
| After | 1.5, 1.1, 1.2 | 1.7, 1.3, 1.4 | 5.6, 4.7, 4.4 |

The first figure of the first row was also the machine's first touch of its memory. Second runs did not change: 4.9 to
5.3 s before, 4.7 to 4.9 s after.

In a profile of those runs the loop used 3.6 CPU-s per GB that it sent. The copy into the arena was 5% of the samples and the
copy of strided parts 4%. TLS, the socket, the codec and the copies between frames took nearly all the rest, so receiving
directly into the arena was not built. [Transfer processes](bulk-transfer.md) have since taken this work from the loop, and do so.

# Spilling the main job

`benchmarks.beyond_memory --cores 4 --memory 0.5 --disk DIR`: 4.15 GB in 72 tiles, on two hosts of two cores with ext4. The
machine was overloaded by other work, so counts are reliable, and times and CPU-seconds are not: the first two rows below ran at different loads. Its page cache held everything: **a host whose
RAM is smaller than the data was not measured.** Bytes are multiples of the data. The archive was decoded once throughout.

## Each change

Single runs of the array version, each with the changes above it. *Written* is by `write` calls. *Dirtied* includes the overflow
arena, which is written through a mapping, and excludes the output in `/dev/shm`.

| Change | Read | Written | Dirtied | CPU-s/GB |
| --- | --- | --- | --- | --- |
| None | 69.3 | 8.8 | 11.3 | 58 |
| [Page checksums](../decisions/page-checksums.md) for the bounding box of a task's reads | 35.0 | 9.0 | 11.4 | 70 |
| Only the selected rows | 25.1 | 8.3 | 11.1 | 60 |
| Strips of columns, and huge pages for the overflow arena | 20.0 | 7.5 | 10.3 | 44 |
| No segments by age while blocks overflow | 19.6 | 6.8 | 9.1 | 37 |

- **Forced cuts.** After a commit, the death of the committed version exceeds the window and forces the next cut, so later versions are
  copied too. Such a cut now waits if the new data exceeds the memory and the disk has space. With `--sync-steps`, the hosts sent 7.6 times
  the data before and 6.6 after, where the explicit commits explain 4.5. The cause of the other two copies was not found. Without
  `--sync-steps` no such cut occurred.
- **Huge pages.** ext4 dirties a whole folio of 2 MiB at each write fault. Writing 64 MiB through a mapping cost 2.6 to 3.4 CPU-seconds
  per GB if the address was not aligned like the file offset, and 0.5 if it was. `MADV_POPULATE_WRITE` alone gained nothing,
  `MADV_RANDOM` gave 1.5, and `pwrite` takes 0.55.
- Strips alone took the rechunk from 73 to 47 CPU-seconds.

## Beside Dask

| Memory | System | Seconds | CPU-s/GB | Read | Written |
| --- | --- | --- | --- | --- | --- |
| 0.5 | Arrays, before the last change | 74, 58, 72 | 46 | 20.1 | 7.4 |
| 0.5 | Dask, `tasks`, one worker of 4 threads, alternately | 92, 115, 124 | 41 | 8.7 | 10.1 |
| 0.5 | The same with P2P | 119 | 40 | 7.4 | 10.2 |
| 0.5 | Dask, four workers, either method | Stopped after 110 | | | |
| 0.25 | Arrays | 68 | 42 | 25.5 | 3.7 |
| 0.25 | xarray | 97 | 62 | 27.9 | 4.4 |
| 0.25 | Dask, `tasks`, one worker of 4 threads | Stopped after 240 | | | |

The ratio of the medians at 0.5 is 1.6, short of the target of 2. Dask's one worker sends nothing between hosts, and keeps one copy.
At 0.25, most writes go through the overflow arena, which *Written* does not count.

On an idle machine, two runs of `reorder` and three of Dask at the same time, on separate cores and one disk, all exceeded 85 s, three
times. They used a quarter of their cores, so the disk was probably the limit. That attempt compares nothing.

## Fewer stored versions

Single runs on 2.08 GB in tiles of 32 MB at memory 0.5, with the data in the page cache and a load of 20 to 45.

| Plan | Seconds | CPU-s | Read | Written | Dirtied |
| --- | --- | --- | --- | --- | --- |
| Every result is stored | 22.2 | 63 | 22.3 | 5.1 | 8.9 |
| **The four filters share a pass, and store one result** | 25.6 | 64 | 17.9 | 3.8 | 6.1 |
| The rechunk is cached, and results are recomputed, as without disks | 23.6 | 63 | 29.2 | 2.6 | 4.1 |
| The second row, and temporaries may take 70% of the arena | 24.3 | 78 | 19.0 | 3.1 | 6.0 |

The second row was kept for its bytes. It is no faster while the page cache holds everything, because a node has memory for only one task
of the chain: that step took 6.6 s instead of 5.4. The fourth row ran two, and exceeded `memory_limit` by 1.24 times.

The third row writes least. But the readers of a cached rechunk verify whole blocks, which cost the monthly means 10.2 and the shuffle 8.7. Arrays
that are stored today would also come to depend on their source files.

## What remains

Reads and writes total 22 times the data, against a target of 10. Before the filters shared a pass they were 29, and the job stored nine large versions: the input and the result
of the shuffle, the anomalies, their filled copy, the stencil's result and four filters. The final commit copies one. Each costs a
write and a read if it spills, so this plan cannot go much below 20. Reaching 10 needs fewer stored versions, as in Dask's fused graph.

| Read at 0.5 | Rechunk | Climatology | Regression | Stencil | Filters | Mean | Write |
| --- | --- | --- | --- | --- | --- | --- | --- |
| | 3.0 | 1.2 | 3.2 | 3.5 | 5.0 | 0.7 | 2.7 |

Of these, up to 2.8 are the node's first checksum of each overflow block, which the executor could compute while it writes. About 2
are the stencil's halo: one column of a neighbor lies in almost every page of it.

# What storing a function's result costs the main job

`python -m benchmarks.beyond_memory --systems reorder --rounds 1 --warmups 0 --cores 16`, 4.15 GB on two hosts without disks, on an otherwise idle machine of 32 cores.
bf7591fc and c89bdfa0 ran alternately, three times each, and every run was verified. Seconds are the median and the range. *Sent* and *I/O* are multiples of the data, and did not vary.

| Memory | Version | Before | After | Sent | I/O |
| --- | --- | --- | --- | --- | --- |
| Default | Arrays | 5.8 (4.7 to 11.3) | 5.9 (5.7 to 6.0) | 1.6, the same | 0.9, the same |
| Default | xarray | 7.0 (6.2 to 8.0) | 6.4 (6.0 to 6.7) | 2.6, the same | 0.9, the same |
| 8 | Arrays | 7.8 (6.1 to 8.6) | 8.4 (7.1 to 9.6) | 0.6, then 5.6 | 1.0, the same |
| 8 | xarray | 8.2 (5.8 to 10.7) | 6.5 (6.4 to 7.2) | 2.6, the same | 1.0, the same |
| 5 | Arrays | 7.4 (7.2 to 7.9) | 6.2 (6.2 to 7.6) | 0.6, then 1.9 | 1.0, the same |
| 5 | xarray | 5.8 (5.3 to 6.4) | 5.9 (5.9 to 7.7) | 0.6, then 1.9 | 0.9, the same |
| 3 | Arrays | 6.6 (6.6 to 9.1) | 7.5 (7.2 to 8.6) | 0.6, the same | 1.0, the same |
| 3 | xarray | 7.0 (6.1 to 7.0) | 8.1 (6.5 to 8.3) | 0.6, the same | 1.0, the same |
| 3, scratch | Arrays | 8.3 (8.2 to 8.7) | **11.8** (10.8 to 13.2) | 0.6, the same | 1.0, then 10.9 |
| 3, scratch | xarray | 8.6 (7.6 to 8.7) | **11.0** (10.1 to 11.7) | 0.6, the same | 1.0, then 9.1 |
| 0.5, scratch | Arrays | 21.7 (21.1 to 21.8) | **25.1** (23.5 to 26.4) | 0.03, the same | 9.0, then 13.1 |
| 0.5, scratch | xarray | 21.3 (21.0 to 21.6) | **23.3** (22.3 to 25.4) | 0.03, the same | 7.8, then 11.9 |

Without scratch the times overlap, but up to nine times the bytes cross between hosts, which a real network would show. With scratch the job is 9% to 41% slower, for two reasons:

- At a memory of 3, results that the cache held now go to scratch, and the first function decodes the archive a second time, because a launch that writes scratch does not read the cache.
- At 0.5, the stencil and the filters are no longer forwarded into one pass unless they are proved to be pure, so two more arrays are written and read.

The second decoding has [since been removed](speed-of-scratch.md). Another way to regain time is admitting a launch by the bytes that it frees, which would spare the commit of each result in a loop.

The second was [built later](../decisions/replacing-launches.md). On four hosts at a memory of 8, it took the backups from 5.07 times the data to 2.07.

# Missed targets

[targets-0.3.md](targets-0.3.md) has the measurements, and says which targets were not measured. The last column of each row names
the entry that lists what was tried.

| Target | Distance to the roofline | Remaining bottleneck | Next step |
| --- | --- | --- | --- |
| M1: 2.1x and 1.6x Dask, not 4.5x and 3x, and no faster than release 0.2 | 4.4 s against 3.0 s, on different sets of machines | The tunnelled network, which uses the machines' cores, and the slowest machine's last copy. Release 0.2 was 12% faster in one series and equal in another | Profile both releases on the same machines; then write a shuffle's parts into the output block (`bulk-transfer.md`) |
| M2: 10.4x pipelined Dask in one run, not 15x | 3.2 to 4.3 s, against M1's 3.0 s | The same bytes as in M1 | The same as M1 (`bulk-transfer.md`) |
| M3: 1.24x release 0.2, not 1.5x | Not measured | The shuffle takes 7 s, computing 6 s and the last copy 5 s, on one core that also runs the tunnel | Measure plain TCP on 600 machines, to learn whether any headroom is left (`separate-machines.md`) |
| M4 at 0.5 GB: 5.2x to 6.2x, not 5x | In release 0.2, blocks alone took 2.9x to 3.1x, and idle processes 0.6x | The executors' heaps. The median is 0.7 above release 0.2's, with overlapping ranges | Split the peak by process in both releases. Smaller blocks lower it, at a cost in time (`peak-memory.md`) |
| M5: dry spells do not finish in 120 s; `digitize` is 1.9x Dask | 14 to 21 reads of the archive, against one | xclim uses one cumulative sum twice, and reduces the result three times | Forward one piece to consecutive reductions (`lazy-results.md`) |
| M6: 1.25x pipelined Dask, not 2x | 4.5 s, against 4.2 s with no transfer | The job itself, as in T2 | The same as T2 (`bulk-transfer.md`) |
| M7: the array version takes 2.6x at a capacity of 3, not 1.5x | 8.2 reads of the archive, and 3 to 4.8 runs per tile | No result fits in two copies, so each consumer runs the whole chain | Keep the blocks that fit as an unreplicated, evictable cache (`recomputed-results.md`) |
| R4: 1.44x at worst, not 1.35x | - | The replay reads and shuffles the archive again, and only 8 partners share the lost blocks | Keep a shuffle's inputs as evictable blocks (`restricted-replay.md`) |
| Three silent nodes of 16 cost 1.75x, against 1.27x in release 0.2 | - | Not investigated. About 300 tiles are reused instead of 550 | Bisect `fault_cost three-pauses`, and time its three recoveries (`reuse.md`, `restricted-replay.md`) |
| T1: 13x and 5.9x, not 20x and 10x | 1.31 s against 0.42 s | Memory bandwidth. Small tiles are strided views, and `memmove` had 39% of the executors' samples in release 0.2. Contiguous tiles were not started | Store tiles contiguously, and let a user function allocate its result in the arena (`executor-costs.md`, `main-job-roofline.md`) |
| T2: 1.7x and 1.2x, not 3x and 2x | 1.39 s against 0.44 s. The user's functions, the read and the compressed write took 12.8 CPU-s in release 0.2, which is 0.8 s on 16 cores | Those functions and codecs, and the copies of their results | The same, for about 1.5 CPU-s. That alone will not meet the target (`operation-memory.md`) |
| T3: 17x, not 40x | 0.111 s against 36 ms for the function on 16 cores | Memory bandwidth: every step writes its whole result. Skipping the checks for a stateless function did not show in the wall time | Fuse consecutive predicted launches in the window (`executor-costs.md`, `recomputed-results.md`) |
| T5: probably below release 0.1 on one host, and 11% below release 0.2 on 600 machines | None in hardware: it is interpreter time | The cost per small task, as in T6 | The same as T6; then measure beside 7cd7d75, and on 1,000 machines (`executor-costs.md`) |
| T6: 400 short launches take 1.36 s with runahead and 0.65 s deferred, against 0.95 and 0.48 s in 7cd7d75 | None in hardware: it is interpreter time | Python calls per launch, against 7cd7d75: 666 and 462 in the caller, 633 and 283 in an executor, 367 and 227 in a node | Fewer events per task, such as a queue in the executor. Measure a limit on polling on quiet cores (`executor-costs.md`) |
| T7 on 600 machines: 325 to 369 ms at worst, against 184 ms | - | Not known. Release 0.2 ran on other machines | Alternate both releases on the same machines |
| B1: 1.8x, not 3x; seven of 19 analyses at or below 1.2x | Opening and decoding one variable take 180 ms on 6 cores. On a plain reduction the best peer is within 2x of that, so 3x is impossible there | Zstandard decoding, which every system pays. A streaming task cannot leave a slow node | Measure all 23 on quiet cores; then one decoded cache per node (`xarray-from-files.md`) |
| The main job on S3: 0.96x pipelined Dask | The emulator's CPU | The round trips of the atomic write | Overlap the check of the service with the tasks, and measure against a real server (`object-store-publication.md`) |

# Missed targets

[targets-0.3.md](targets-0.3.md) has the measurements, and says which targets were not measured. The last column of each row names
the entry that lists what was tried.

| Target | Distance to the roofline | Remaining bottleneck | Next step |
| --- | --- | --- | --- |
| M1's first job: 1.6x the later ones, not 1.3x | The later ones take 1.10x the roofline | The first touch of each page, about 5 CPU-s per machine | Pre-faulting was rejected (`../decisions/bulk-transfer.md`). Lower the peak, so that fewer pages are touched (`../decisions/packet-loss.md`) |
| M2: 10x pipelined Dask in one run, not 15x | 3.6 s, against M1's 3.0 s | The same bytes as in M1. 15x would be 2.4 s, which is below that roofline | Send fewer bytes: spread neighboring blocks over the nodes (`../decisions/packet-loss.md`) |
| M3: level with release 0.2, not 1.5x | Not measured | One core runs the tasks, the transfers and the tunnel, and every step waits for the slowest of 600 machines | Measure plain TCP on 600 machines, to learn whether any headroom is left (`separate-machines.md`) |
| R5: time is met at 1.39x, but the job sends 1.5x the bytes | - | Three losses in the shuffle, as in R4 | The same as R4 (`../decisions/restricted-replay.md`) |
| T7 on 600 machines: 283 ms at worst, against 184 ms | - | Not known. Release 0.2 ran on other machines | Alternate both releases on the same machines |
| M4 at 0.5 GB over two jobs: 4.97x and 5.06x, against 5x | One job takes 4.75x | The executors' heaps | Smaller blocks lower it, at a cost in time (`peak-memory.md`) |
| M6: 1.27x pipelined Dask, not 2x | 4.5 s, against 4.1 s with no transfer and 2.0 s for the functions and codecs | Memory bandwidth | One stage for the climatology's 12 reductions, and the last copy during the write: 0.2 s each (`main-job-on-32-cores.md`) |
| Replication: 1.5 to 2.2 CPU-s/GB, not 1.3 | Plain TCP takes 0.7 to 1.2 | The kernel's copies and the cipher | None known on these processors (`../decisions/bulk-transfer.md`) |
| R4: 1.40x at worst, not 1.35x | Undisturbed runs vary from 2.8 to 3.8 s | A kill during the shuffle discards the parts that unfinished tasks had fetched | Keep those parts across the epoch, like the chunks of a copy (`../decisions/restricted-replay.md`) |
| T1: 13x and 5.9x, not 20x and 10x | 1.31 s against 0.42 s | Memory bandwidth. Contiguous tiles would gain at most 6%, by a microbenchmark | Let a user function allocate its result in the arena (`executor-costs.md`, `main-job-roofline.md`) |
| T2: 1.7x and 1.3x, not 3x and 2x | 1.4 s against 0.44 s. The user's functions, the read and the compressed write take 0.8 s on 16 cores | Those functions and codecs, and the copies of their results | The same, for about 1.5 CPU-s. That alone will not meet the target (`operation-memory.md`) |
| T3: about 27x, not 40x | 69 ms against 36 ms for the function on 16 cores | Not profiled after fusion | Profile the launches that precede a loop's first chain (`../decisions/launch-fusion.md`) |
| T4's p99: 3.6 to 4.8 ms, against 1.4 to 2.3 ms in release 0.2 | The p50 is half of release 0.2's | It came with fusion: probably the launch that waits for a whole chain | Limit a chain's duration (`../decisions/launch-fusion.md`) |
| T5 and T6 where launches cannot fuse: 0.6x the rate of release 0.1, and blocking launches 1.5x to 2x as slow | None in hardware: it is interpreter time | The comparison of captured state is 22% of an executor's task, and polling costs on crowded hosts | Make that comparison cheaper; measure on 1,000 machines (`executor-costs.md`) |
| B1: 1.93x, not 3x, and 0.89x at worst. The ten further analyses: 1.60x, and 0.99x at worst | On a plain reduction the best peer is within 2x of decoding alone, so 3x is impossible there | Zstandard decoding, which every system pays | Do not replicate an array that only a writer reads; let streaming blocks be stolen; make a scan lazy under a selection (`xarray-from-files.md`) |

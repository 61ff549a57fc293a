# Missed targets

`docs/performance.md` has the measurements. The last column of each row names the entry that lists what was tried.

| Target | Distance to the roofline | Remaining bottleneck | Next step |
| --- | --- | --- | --- |
| M1: 2.9x precise Dask, not 3x; the first run takes 1.9x | 3.6 s against 1.8 to 2.5 s | One event loop per node carries all bytes, and the slowest machine ends the copy. The first run waits for new pages | Send from several processes per node (`separate-machines.md`, `transport.md`) |
| M2: 7.6x and 6.5x, not 10x | The same | One early run; a later one ended in `NodeLostError` | Measure again on clean machines (`separate-machines.md`) |
| T5: 430,000 tasks/s on 600 machines, against 521,000 to 616,000 in 7cd7d75 | None in hardware: it is interpreter time | The cost per small task, as in T6 | The same as T6, and then run 1,000 machines (`separate-machines.md`) |
| T1: 10.4x and 5.4x, not 20x and 10x | 1.36 s against 0.42 s. The target is about 0.7 s | Memory bandwidth. Small tiles are strided views, and `memmove` has 39% of the executors' samples. Faster row copies did not show in the wall time | Let a user function allocate its result in the arena (`executor-costs.md`, `main-job-roofline.md`) |
| T2: 1.8x and 1.3x, not 3x and 2x | 1.37 s against 0.44 s. The target is 0.81 s, or 13 CPU-s | The user's stencil and filter, the read and the compressed write take 12.8 CPU-s, so built-in kernels cannot reach it. Hashing during the copy should have saved 1.2 CPU-s and changed nothing; the reason is unknown | The same, for about 1.5 CPU-s. That alone will not meet the target (`operation-memory.md`) |
| T3: 16x, not 30x | 0.110 s against 36 ms for the function on 16 cores. The target is 65 ms | A task takes 1.06 ms alone and 2.6 to 2.8 ms beside 15 others, which is memory bandwidth. The checks of reproducibility, files and modules add about 230 calls per task, which probably cancel the gains of polling and of the stride predictor | Skip those checks for a function whose bytecode can reach no state (`executor-costs.md`) |
| T6: deferred mode takes 0.65 to 0.70 s for 400 short launches, against 0.51 s in 7cd7d75, and blocking about twice as long | None in hardware: it is interpreter time | Python calls per launch, against 7cd7d75: 666 and 462 in the caller, 633 and 283 in an executor, 367 and 227 in a node. The times were taken when an executor still made 1,175 | Fewer events per task, such as a queue in the executor. Measure a limit on polling on quiet cores (`executor-costs.md`) |
| T4: safe launches reach 20,000/s on only 5 of the last 9 clusters | None in hardware: it is interpreter time in one thread | 30 µs per launch alone and 41 to 54 µs in a long loop, plus 7 to 9 µs on the I/O thread. Medians per cluster were 14,100 to 24,500/s, on two machines | Find the cause of that difference; two guesses were wrong (`small-launches.md`) |
| B1: 2.0x and 2.5x, not 3x; five large analyses below 1.2x | Opening and decoding one variable take 180 ms on 6 cores. On a plain reduction the best peer is within 2x of that, so 3x is impossible there | Zstandard decoding, which every system pays. A scan stores its whole result, and a streaming task cannot leave a slow node | Lazy scans, lazy reductions along unsplit axes, and one decoded cache per node (`xarray-from-files.md`) |
| T9: 102% to 104% of `memory_limit` in one run each of three operations | - | `reshape` and `normal` hold two tiles of 66 MB, an eighth of the node each. The run of `topk` is unexplained | Give these kernels strips, and reproduce `topk` (`operation-memory.md`) |
| M4 at 0.5 GB, in a client's second job: 5.0x to 5.2x | Blocks alone take 2.9x to 3.1x, and idle processes 0.6x | The executors' heaps. A run that is slow enough to commit twice holds two versions in two copies | Smaller blocks lower it, at a cost in time (`peak-memory.md`) |
| The main job on S3: 0.92x pipelined Dask | The test server: 2.75 s of its CPU in a write of 3.3 s | The atomic write copies each object on the server, and takes about 13 round trips | Multipart uploads that the client completes (`object-stores.md`) |

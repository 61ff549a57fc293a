# The main job on separate machines, with every function's result stored

## Questions that one machine cannot answer

Written before the clusters were started.

1. Do the start-up scripts work across machines? Eight machines answer that.
2. On as many machines as can be had, where does the time of X2 go since every function's result is stored, and how does it compare with bf7591fc on the same machines?
3. The same after the changes that this table suggests, and with one slow link (F3).
4. X1 on 16 machines, against bf7591fc and Dask.

## Method

As in [the earlier tables](where-the-time-goes.md), which explain the columns. The store is SeaweedFS 4.18, with one metadata server, and a volume server and a gateway on each of its machines.
The computing machines of X2 have one core and 4 GiB. They are virtual and share their physical hosts, so **only runs on one cluster can be compared**.
At most 500 machines were available. The second cluster has half of that, so that six runs fit the budget.

The limit is the time of plain requests on the same machines, three at a time from each: all chunks of the archive, and then objects of 30 MB with the output's bytes.
The earlier table's 3 s of computing are added. The shuffle and the backup could overlap with those.

## X2 before the changes: 466 machines

188 GB in 3,042 tiles at 52635c15, with 32 machines for the store. **156 s, verified, against a limit of 74 s**: the reads took 32 s and the writes 39 s.

| Phase | Start | 50% | 90% | Last | Launch tails | Tasks | Sending | Other CPU | Disk | Store | Peers | Memory | Copies | No task | MB/s in | The last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rechunk | 0.0 | 41.7 | 44.8 | 48.3 | 3.6 | 3% | 10% | 29% | 0% | 17% | 20% | 0% | 0% | 21% | 10 | No. 342: 1.3x CPU, 1.3x bytes, 10% stolen |
| climatology | 48.3 | 49.9 | 50.0 | 50.5 | 1.5 | 16% | 0% | 17% | 1% | 4% | 0% | 0% | 0% | 63% | 0 | No. 232: 1.8x CPU, 1.0x bytes, 27% stolen |
| regression | 50.5 | 51.5 | 52.0 | 52.2 | 0.8 | 28% | 0% | 12% | 1% | 5% | 0% | 0% | 0% | 53% | 0 | No. 489: 0.8x CPU, 1.0x bytes, 32% stolen |
| stencil | 52.2 | 53.7 | 54.2 | 58.3 | 4.0 | 42% | 5% | 24% | 0% | 1% | 6% | 0% | 0% | 22% | 6 | No. 163: 2.5x CPU, 1.2x bytes, 10% stolen |
| stations | 58.3 | 58.3 | 58.6 | 62.0 | 3.5 | 1% | 0% | 17% | 6% | 4% | 0% | 0% | 0% | 72% | 0 | No. 435: 43.0x CPU, 148.6x bytes, 13% stolen |
| filter | 62.0 | 65.8 | 66.0 | 66.4 | 2.3 | 27% | 0% | 15% | 0% | 4% | 0% | 0% | 0% | 54% | 0 | No. 299: 1.5x CPU, 1.0x bytes, 1% stolen |
| global mean | 66.4 | 69.3 | 70.6 | 72.4 | 1.8 | 10% | 21% | 51% | 0% | 1% | 5% | 0% | 7% | 4% | 38 | No. 34: 0.9x CPU, 1.5x bytes, 4% stolen |
| write | 72.4 | 103.6 | 118.2 | 138.3 | 25.1 | 2% | 0% | 12% | 0% | 35% | 0% | 0% | 0% | 51% | 0 | No. 433: 1.6x CPU, 1.1x bytes, 4% stolen |
| commit, publish | 138.3 | 138.3 | 138.3 | 155.9 | 0.0 | 0% | 0% | 4% | 0% | 0% | 0% | 0% | 0% | 96% | 0 |  |

| Finding | Change |
| --- | --- |
| **The second run did not finish.** After its publication the client deleted one manifest per task, in batches of 1,000. The store took 45 ms per key, so a batch outlasted the timeout and was repeated. It was stopped after 220 s | Tasks delete their manifests, in short batches |
| The client alone listed for 7 s, and published for 18 s | Listings in ranges, and publication by tasks |
| The write had a tail of 35 s from the median machine to the last | A second request beside one that waits |
| Each computing step waited for its last machine, and one machine received most stations | Overlapping launches, and a merge among neighbors |

**The store was misconfigured in this run.** Its master used seven cores throughout, probably in a known loop of reconnections that follows from two spellings of its address.
With the gRPC port in the address and a distinct address for each gateway, it was idle on the later clusters. That may have caused the 45 ms.
The benchmark's own recursive listing of the archive took 170 s there, and has been removed.

## X2 after the changes: 233 machines, alternately

94 GB in 1,512 tiles, with 16 machines for the store. Both clusters stayed up on the same machines. All six runs were verified. The reads took 19 s and the writes 36 s, so **the limit is 59 s**.

| Run | Commit | Seconds | Outside the steps | Rechunk | Computing steps | Write | Demoted during it |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | cd6a688a | 169 | 6 | 40 | 52 | 71 | One machine |
| 2 | bf7591fc | 224 | 55 | 47 | 44 | 78 | One machine |
| 3 | cd6a688a | 189 | 8 | 55 | 58 | 68 | One machine |
| 4 | bf7591fc | 188 | 52 | 52 | 25 | 59 | One machine |
| 5 | cd6a688a | 150 | 6 | 45 | 19 | 80 | None |
| 6 | bf7591fc | 209 | 50 | 44 | 51 | 65 | One machine |

**X2 is missed: 2.6 to 3.2 times the limit, against 3.2 to 3.8 before.** The median is 19% lower, and **all of that gain is outside the steps**, where bf7591fc lists the archive for 48 s.
52635c15 already listed in about 7 s. The steps together take 144 to 182 s, against 136 to 169 s, so overlapping launches, waves and second requests show no gain in this noise.
The waves sent 21% more bytes, and the write may be slower. The client alone works for about 4%: 2 s before the first launch and 4 s after the last.
No link was demoted falsely; all demotions were for slow cores. A slow link (F3) was not tried here, because slow machines already decided each run.

Run 5:

| Phase | Start | 50% | 90% | Last | Launch tails | Tasks | Sending | Other CPU | Disk | Store | Peers | Memory | Copies | No task | MB/s in | The last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rechunk | 0.0 | 32.6 | 36.5 | 46.8 | 10.3 | 5% | 13% | 42% | 0% | 5% | 22% | 0% | 0% | 13% | 13 | No. 81: 1.5x CPU, 1.2x bytes, 31% stolen |
| climatology | 46.8 | 47.4 | 48.3 | 50.9 | 3.9 | 43% | 7% | 43% | 0% | 3% | 1% | 0% | 0% | 4% | 8 | No. 223: 1.9x CPU, 1.4x bytes, 23% stolen |
| regression | 50.9 | 52.1 | 52.2 | 52.3 | 1.1 | 3% | 1% | 26% | 3% | 5% | 1% | 0% | 0% | 62% | 1 | No. 149: 0.2x CPU, 2.5x bytes, 5% stolen |
| stencil | 52.3 | 54.2 | 57.8 | 62.3 | 4.5 | 21% | 4% | 36% | 0% | 0% | 0% | 0% | 0% | 38% | 7 | No. 224: 1.4x CPU, 4.0x bytes, 18% stolen |
| stations | 62.3 | 62.3 | 62.5 | 63.7 | 1.2 | 15% | 0% | 40% | 15% | 9% | 0% | 0% | 0% | 21% | 2 | No. 72: 1.3x CPU, 77.0x bytes, 9% stolen |
| filter | 63.7 | 64.6 | 64.9 | 65.9 | 2.1 | 49% | 3% | 38% | 0% | 5% | 0% | 0% | 0% | 6% | 2 | No. 81: 1.2x CPU, 1.0x bytes, 13% stolen |
| global mean | 65.9 | 67.6 | 69.7 | 73.1 | 3.4 | 3% | 22% | 64% | 0% | 0% | 4% | 0% | 6% | 0% | 35 | No. 18: 5.8x CPU, 1.7x bytes, 19% stolen |
| write | 73.1 | 121.3 | 144.3 | 146.3 | 12.6 | 1% | 0% | 17% | 0% | 37% | 0% | 0% | 0% | 44% | 0 | No. 197: 1.1x CPU, 21.1x bytes, 0% stolen |
| commit, publish | 146.3 | 146.3 | 146.3 | 150.2 | 0.0 | 0% | 0% | 13% | 0% | 0% | 0% | 0% | 0% | 87% | 0 |  |

Run 4, whose first phase includes the listing:

| Phase | Start | 50% | 90% | Last | Launch tails | Tasks | Sending | Other CPU | Disk | Store | Peers | Memory | Copies | No task | MB/s in | The last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rechunk | 0.0 | 78.7 | 88.4 | 100.2 | 11.7 | 2% | 6% | 25% | 0% | 3% | 8% | 0% | 0% | 56% | 5 | No. 212: 1.6x CPU, 1.7x bytes, 9% stolen |
| climatology | 100.2 | 101.2 | 101.2 | 101.6 | 0.7 | 28% | 0% | 23% | 1% | 6% | 0% | 0% | 0% | 41% | 0 | No. 58: 2.1x CPU, 1.0x bytes, 0% stolen |
| regression | 101.6 | 102.7 | 103.4 | 103.5 | 1.0 | 21% | 0% | 22% | 1% | 4% | 0% | 0% | 0% | 52% | 0 | No. 162: 1.0x CPU, 1.1x bytes, 0% stolen |
| stencil | 103.5 | 105.1 | 105.7 | 120.0 | 14.3 | 38% | 5% | 32% | 0% | 0% | 3% | 0% | 0% | 22% | 6 | No. 173: 2.3x CPU, 10.2x bytes, 12% stolen |
| stations | 120.0 | 120.4 | 120.5 | 121.7 | 1.4 | 8% | 0% | 40% | 6% | 7% | 0% | 0% | 0% | 39% | 0 | No. 156: 5.4x CPU, 140.8x bytes, 11% stolen |
| filter | 121.7 | 124.8 | 125.0 | 125.4 | 1.8 | 31% | 0% | 17% | 0% | 5% | 0% | 0% | 0% | 46% | 0 | No. 239: 1.2x CPU, 0.9x bytes, 2% stolen |
| global mean | 125.4 | 128.7 | 129.6 | 131.1 | 1.4 | 10% | 19% | 62% | 0% | 1% | 2% | 0% | 3% | 3% | 26 | No. 18: 1.2x CPU, 1.5x bytes, 19% stolen |
| write | 131.1 | 164.7 | 171.8 | 175.4 | 6.9 | 1% | 1% | 20% | 0% | 40% | 0% | 0% | 1% | 37% | 1 | No. 211: 1.1x CPU, 1.0x bytes, 0% stolen |
| commit, publish | 175.4 | 175.4 | 175.4 | 188.3 | 0.0 | 0% | 0% | 12% | 0% | 0% | 0% | 0% | 0% | 88% | 0 |  |

What stands in the way, in run 5:

| Seconds | Limit | Cause |
| --- | --- | --- |
| 47 | 19 | Read and shuffle. The tunnel and stolen time take 42% of the cores, and the last 10% of the machines 10 s |
| 19 | 3 | Computing. Tails are 13 s of it, behind machines with 9% to 23% of their time stolen. In the other runs, a demotion added up to 40 s |
| 7 | 0 | The backup, which must precede the first write |
| 77 | 36 | The write. Half of the machines end after 48 s, and 90% after 71 s, where plain requests need 33 and 36. 44% of the cores have no task: a writer's tiles cannot move to another machine. Next: let idle nodes take them, and compare with second requests disabled |

## X1: 16 machines with scratch

50 GB in 1,860 tiles. Each machine has 8 cores, a gateway of the store, and a node with 4 executors, 778 MB and a disk of 64 MiB. The volumes are on 16 further machines.
Dask (`p2p-compressed`) has one worker of 2 threads with the same limit, and a local disk. All five runs were verified. **There was time for only two runs of each commit and one of Dask.**

| Run | System | Seconds | Rechunk | Stencil | Stations | Filter | Write | GB received |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 17348908 | 267 | 65 | 32 | 3 | 96 | 32 | 287 |
| 2 | bf7591fc | 383 | 66 | 55 | 47 | 29 | 34 | 255 |
| 3 | Dask | 347 | | | | | | |
| 4 | 17348908 | 291 | 86 | 40 | 4 | 94 | 31 | 286 |
| 5 | bf7591fc | 405 | 84 | 63 | 60 | 41 | 49 | 255 |

Plain requests read 18.8 GB in 8.6 s, and wrote 24 GB in 22 s. At the rate of the reads, the job's 287 GB take **131 s**, which is the limit as the earlier table counts it.
**X1 is missed: 2.0 to 2.2 times the limit, and 1.2 to 1.3 times as fast as Dask.** Dask's bucket had few volumes, because their creation failed once, which may have slowed its write.

The gain of 29% over bf7591fc is older than the changes of scratch: 50 s are the stations, and bf7591fc spent 114 and 49 s outside the steps, probably in its listing.
The filter takes 60 s longer, because each of its four results is now stored. The README's earlier figure of 174 s, from another cluster, lacked that cost, and its nodes exceeded `memory_limit`.

Run 1. Half of the cores have no executor:

| Phase | Start | 50% | 90% | Last | Launch tails | Tasks | Sending | Other CPU | Disk | Store | Peers | Memory | Copies | No task | MB/s in | The last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rechunk | 0.0 | 63.3 | 64.6 | 68.7 | 4.2 | 7% | 2% | 16% | 0% | 23% | 29% | 14% | 0% | 8% | 54 | No. 32: 1.1x CPU, 1.0x bytes, 16% stolen |
| climatology | 68.7 | 76.8 | 76.8 | 76.9 | 0.6 | 14% | 0% | 17% | 0% | 28% | 0% | 20% | 1% | 21% | 134 | No. 32: 0.8x CPU, 0.9x bytes, 11% stolen |
| regression | 76.9 | 82.9 | 83.1 | 83.2 | 0.1 | 23% | 0% | 21% | 0% | 23% | 0% | 22% | 0% | 10% | 172 | No. 30: 1.0x CPU, 1.1x bytes, 6% stolen |
| stencil | 83.2 | 111.0 | 114.4 | 115.0 | 0.7 | 15% | 0% | 17% | 0% | 23% | 1% | 32% | 0% | 12% | 50 | No. 18: 1.2x CPU, 1.2x bytes, 3% stolen |
| stations | 115.0 | 117.5 | 117.6 | 117.6 | 0.0 | 11% | 0% | 22% | 0% | 32% | 0% | 19% | 0% | 16% | 235 | No. 22: 1.0x CPU, 0.9x bytes, 10% stolen |
| filter | 117.6 | 209.7 | 212.4 | 213.7 | 6.5 | 10% | 0% | 15% | 0% | 33% | 0% | 23% | 0% | 18% | 60 | No. 33: 1.2x CPU, 1.1x bytes, 3% stolen |
| global mean | 213.7 | 232.2 | 232.9 | 233.0 | 0.8 | 10% | 0% | 17% | 0% | 27% | 22% | 20% | 0% | 4% | 159 | No. 33: 0.6x CPU, 0.6x bytes, 0% stolen |
| write | 233.0 | 265.1 | 265.2 | 265.3 | 4.0 | 4% | 0% | 11% | 0% | 18% | 0% | 25% | 0% | 41% | 43 | No. 18: 0.6x CPU, 0.0x bytes, 2% stolen |
| commit, publish | 265.3 | 265.3 | 265.3 | 267.0 | 0.0 | 0% | 0% | 2% | 0% | 0% | 0% | 0% | 0% | 98% | 0 |  |

What stands in the way is waiting: for the store in 18% to 33% of the core time, and for memory in 14% to 32%. The node's fixed processes take over half of 778 MB, so few requests are in flight.
The filter's 96 s move 60 MB/s into each machine, and write as much. Plain writes reach 69 MB/s there, so that step is near the store's rate, and only fewer stored results would shorten it.

# Where the main job's time goes on separate machines

## Questions that one machine cannot answer

1. With the archive and the results on a shared store, and a network that is slower than the processors, how far is the job from the
   limit, and in which phase? 16 machines are the fewest on which nearly all bytes of the shuffle cross the network.
2. Does scratch on an object store work at that size, with data of four times the memory limits?
3. On 600 machines, how long is the tail of each phase, and what does the client or a coordinator add?

## Method

`benchmarks.shared_store run`, then `table` on the nodes' activity logs. The archive has one compressed map per chunk, and every run below was
verified unless marked. The store is SeaweedFS 4.18. The machines are virtual, share their physical hosts, and differ from one cluster to the next by
up to a factor of four, so **runs on different clusters do not measure a change**. Their network is a tunnel that runs on their own cores.

**This is not the full size.** At most 500 machines were available, of which 467 ran nodes. They had one core and 4 GiB each, so the data is
188 GB instead of 30 TB. The ratio of memory to data, 5.3, and the tile size are those of the real case. More cores per machine were
available and were not taken, to halve the cost of each run.

| Column | Meaning |
| --- | --- |
| Start, 50%, 90%, Last | Seconds since the job's start at which the phase began, and that share of the machines had finished it |
| Launch tails | The time from 90% to the last machine, summed over the phase's launches |
| Tasks, Sending, Other CPU | Shares of all cores until the 90%: executors; transfer processes; the node, the tunnel, a local store and stolen time |
| Disk, Store | Idle in I/O wait; idle with a task in the executor, which is mostly a request to the store |
| Peers, Memory, Copies | Idle while a task lacks inputs, a ready task lacks memory, or backup copies are pending |
| No task | Idle otherwise: the machine waits for other machines or for the client |
| The last machine | Its executors' CPU time and its received bytes over the median machine's, and its stolen time |

The state is sampled ten times per second, so the shares of a phase of one second are rough. "MB/s in" is per machine, and a write barely shows in it.

## 467 machines, after the changes below

188 GB in 3,042 tiles of 62 MB, at a3bc030f. 32 further machines of 4 cores are the store. The first run took 97.1 s, and the second, shown here, **84.6 s**.

**The limit is about 39 s**, so this is 2.2 times the limit. The store must deliver 69 GB, twice over because a gateway fetches from a volume server,
at 250 MB/s per machine: 17 s. It must then take 90 GB at 150 MB/s: 19 s. The tasks between need 3 s of every core. The shuffle and the
backup could overlap with those. The read rate is from plain requests on the cluster of 16 machines, and the write rate is the one that this run reached.

| Phase | Start | 50% | 90% | Last | Launch tails | Tasks | Sending | Other CPU | Disk | Store | Peers | Memory | Copies | No task | MB/s in | The last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rechunk | 0.0 | 32.9 | 35.4 | 37.2 | 1.9 | 1% | 8% | 25% | 0% | 4% | 32% | 0% | 0% | 30% | 13 | No. 161: 1.3x CPU, 1.1x bytes, 17% stolen |
| climatology | 37.2 | 38.0 | 38.0 | 38.1 | 0.3 | 22% | 0% | 25% | 1% | 8% | 0% | 0% | 0% | 44% | 0 | No. 132: 0.9x CPU, 1.0x bytes, 14% stolen |
| regression | 38.1 | 38.7 | 39.0 | 39.2 | 0.6 | 32% | 0% | 11% | 0% | 11% | 0% | 0% | 0% | 46% | 0 | No. 356: 1.5x CPU, 1.0x bytes, 26% stolen |
| stencil | 39.2 | 40.0 | 40.5 | 41.5 | 1.0 | 41% | 6% | 23% | 0% | 1% | 6% | 0% | 0% | 24% | 10 | No. 368: 2.6x CPU, 1.0x bytes, 4% stolen |
| stations | 41.5 | 41.5 | 41.8 | 43.1 | 1.4 | 1% | 0% | 9% | 0% | 4% | 0% | 0% | 0% | 86% | 0 | No. 494: 35.0x CPU, 156.7x bytes, 16% stolen |
| filter | 43.1 | 45.6 | 45.8 | 46.2 | 1.6 | 33% | 0% | 9% | 0% | 7% | 0% | 0% | 0% | 50% | 0 | No. 298: 1.4x CPU, 1.0x bytes, 4% stolen |
| global mean | 46.2 | 48.2 | 49.0 | 51.2 | 2.3 | 12% | 22% | 53% | 0% | 2% | 3% | 0% | 5% | 3% | 47 | No. 33: 1.0x CPU, 1.7x bytes, 9% stolen |
| write | 51.2 | 67.2 | 70.4 | 77.0 | 7.5 | 2% | 0% | 18% | 0% | 37% | 0% | 0% | 0% | 43% | 0 | No. 352: 1.2x CPU, 1.0x bytes, 0% stolen |
| commit, publish | 77.0 | 77.0 | 77.0 | 84.6 | 0.0 | 0% | 0% | 8% | 0% | 0% | 0% | 0% | 0% | 92% | 0 |  |

The machines mostly wait, and not for each other: the tails add up to 17 s.

| Seconds | What stands in the way |
| --- | --- |
| 9 | The client lists the archive's 12,000 objects before the first launch, while every machine is idle |
| 28 | Read and shuffle, against 17. Idle cores wait for peers, which wait for the store |
| 9 | Five steps of computing, against 3. Each launch is a barrier, because the window admits one result of a fifth of the memory. The last machines have 1.4 to 2.6 times the median's CPU time, from slower processors and costly tiles. One machine receives most of the stations |
| 5 | The backup of the result and the global mean. `to_zarr(trend)` must commit everything first, so this does not overlap with the large write |
| 26 | Both writes, against 19. The last 10% of the machines wait for the store |
| 8 | The client completes 3,042 uploads, at the rate of the store's one metadata server |

## 467 machines, before

At 690a2eae, on other machines. The first run took 241 s, with ten epochs: the new demotion of slow hosts took and returned the shards of three
machines in turn. The run shown took **204 s**, with demotion disabled. The client's record of it was lost, so its start and the steps of
its launches are reconstructed from the status that was printed every 6 s. The samples are 0.3 s apart. In the first run the client's copy of
the source had a hasty patch that ended object listings after one page.

| Phase | Start | 50% | 90% | Last | Launch tails | Tasks | Sending | Other CPU | Disk | Store | Peers | Memory | Copies | No task | MB/s in | The last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rechunk | 0.0 | 33.8 | 49.1 | 64.8 | 15.6 | 2% | 7% | 25% | 0% | 2% | 15% | 0% | 0% | 48% | 9 | No. 320: 1.9x CPU, 1.2x bytes, 18% stolen |
| climatology | 64.8 | 65.8 | 66.4 | 74.5 | 8.4 | 14% | 19% | 47% | 0% | 6% | 0% | 0% | 6% | 8% | 25 | No. 320: 6.7x CPU, 0.2x bytes, 21% stolen |
| regression | 74.5 | 85.5 | 89.5 | 89.9 | 12.9 | 6% | 9% | 31% | 0% | 2% | 0% | 0% | 5% | 47% | 12 | No. 72: 1.6x CPU, 1.2x bytes, 33% stolen |
| stencil | 89.9 | 91.8 | 92.4 | 118.1 | 25.7 | 32% | 4% | 28% | 0% | 1% | 5% | 0% | 0% | 28% | 5 | No. 320: 2.4x CPU, 20.6x bytes, 23% stolen |
| stations | 118.1 | 120.3 | 120.6 | 125.2 | 6.2 | 2% | 23% | 53% | 0% | 1% | 0% | 0% | 15% | 7% | 45 | No. 143: 9.2x CPU, 1.1x bytes, 24% stolen |
| filter | 125.2 | 148.1 | 148.3 | 152.2 | 22.6 | 4% | 4% | 23% | 1% | 2% | 0% | 0% | 3% | 62% | 9 | No. 320: 2.2x CPU, 0.8x bytes, 23% stolen |
| global mean | 152.2 | 155.0 | 156.6 | 158.5 | 1.8 | 9% | 9% | 42% | 0% | 1% | 13% | 0% | 4% | 21% | 15 | No. 33: 1.3x CPU, 2.9x bytes, 19% stolen |
| write | 158.5 | 185.5 | 189.9 | 199.6 | 13.4 | 1% | 3% | 18% | 0% | 27% | 0% | 0% | 2% | 47% | 6 | No. 428: 1.5x CPU, 1.1x bytes, 9% stolen |
| commit, publish | 199.6 | 199.6 | 199.6 | 204.1 | 0.0 | 0% | 0% | 6% | 0% | 0% | 0% | 0% | 0% | 94% | 0 |  |

The tails add up to 107 s, and one machine is last in most of them. Its core was saturated by stolen and kernel time.

| Finding | Change | Its own gain |
| --- | --- | --- |
| 1,104 GB were replicated, 5.9 times the data. A timed cut began a chain of cuts that each freed the previous version | [The cost of a cut](../decisions/cut-cost.md) | 189 GB in both later runs. With one slow link on one machine, 99 s to 56 s |
| One machine was last, and was demoted late and returned too soon | [Demotion by delay](review-of-stragglers.md) | Not shown on real machines: the later cluster had no such machine, and none was demoted |
| An epoch without a failure | [An upload's lease](../bugs/upload-lease-ends-early.md) | None in the five later runs |
| A write of over 10,000 chunks raised `KeyError` | [Listings without markers](../decisions/s3-transfers.md) | It works |

So part of the step from 204 s to 85 s is a healthier cluster, and the share is unknown.

## 16 machines of 8 cores

50 GB in 840 tiles, with memory of 5.1 times the data. The store runs on the same machines. Plain TCP between all of them moved about 150 MB/s
per machine, and plain requests to the store 250 MB/s for reads and 125 MB/s for writes. The archive, the shuffle, the backup and the
output are 85 GB after compression, so **the limit is 21 s** at the best of those rates, and 27 s if the computing does not overlap.

| Cluster | Commit | Runs in order, s |
| --- | --- | --- |
| First, with the store on 7 of the machines by mistake | f967d11b | Arrays 103.0 and 72.7, xarray 81.0 |
| First | f967d11b | Arrays 67.6, pipelined Dask with P2P and compressed output 123.6, xarray 70.5, arrays 41.9 |
| Second, where one machine had 25 to 50% of its time stolen | 23564dd0 | Arrays 98.5, xarray 122.3 |
| Third, alternately, each on new nodes | f967d11b and 867de53c | Old 161.7 (its verification was cut off), new 133.2, old 151.2 |

The third cluster's logs were not examined. Its three runs suggest that the changes did not make the job slower, and are too few to show a gain.

The run of 41.9 s:

| Phase | Start | 50% | 90% | Last | Launch tails | Tasks | Sending | Other CPU | Disk | Store | Peers | Memory | Copies | No task | MB/s in | The last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rechunk | 0.0 | 12.7 | 13.4 | 13.8 | 0.4 | 8% | 13% | 25% | 0% | 15% | 19% | 0% | 0% | 20% | 186 | No. 11: 1.3x CPU, 1.2x bytes, 10% stolen |
| climatology | 13.8 | 14.7 | 14.7 | 14.8 | 0.1 | 63% | 0% | 6% | 0% | 14% | 0% | 0% | 0% | 17% | 2 | No. 1: 1.2x CPU, 1.0x bytes, 0% stolen |
| regression | 14.8 | 15.6 | 15.7 | 15.7 | 0.2 | 57% | 0% | 4% | 0% | 13% | 0% | 0% | 0% | 26% | 0 | No. 4: 1.0x CPU, 1.0x bytes, 0% stolen |
| stencil | 15.7 | 17.5 | 17.7 | 18.0 | 0.3 | 71% | 4% | 7% | 0% | 2% | 4% | 0% | 0% | 12% | 36 | No. 11: 1.3x CPU, 1.3x bytes, 1% stolen |
| stations | 18.0 | 18.3 | 18.4 | 18.4 | 0.0 | 6% | 2% | 6% | 0% | 12% | 2% | 0% | 0% | 73% | 16 | No. 10: 1.3x CPU, 2.6x bytes, 0% stolen |
| filter | 18.4 | 20.8 | 20.9 | 21.0 | 0.4 | 54% | 0% | 4% | 0% | 9% | 0% | 0% | 0% | 33% | 0 | No. 9: 1.0x CPU, 1.0x bytes, 1% stolen |
| global mean | 21.0 | 22.5 | 22.9 | 23.0 | 0.1 | 22% | 23% | 24% | 0% | 7% | 11% | 0% | 8% | 5% | 222 | No. 6: 1.0x CPU, 0.6x bytes, 12% stolen |
| write | 23.0 | 35.0 | 36.0 | 36.3 | 0.8 | 7% | 7% | 38% | 0% | 10% | 0% | 0% | 17% | 21% | 196 | No. 14: 1.3x CPU, 0.8x bytes, 14% stolen |
| commit, publish | 36.3 | 36.3 | 36.3 | 41.9 | 0.0 | 0% | 0% | 3% | 0% | 0% | 0% | 0% | 0% | 97% | 0 |  |

In the run of 103 s, a slow machine gave 43 tiles to others and waited 18 s for their results, which led to [bounded stealing](../decisions/stragglers.md).
The xarray job sent 92 GB, and 70 GB once [padding kept its placement](../decisions/slow-network.md). It still backs up two arrays, because the job keeps a variable.

## 16 machines with scratch

The same archive in 1,860 tiles of 28 MB, at 23564dd0 on the second cluster. Each node has 4 executors, no disk and 778 MB, so the data is four
times the limits. **232 s**, in which the machines received 404 GB. At 250 MB/s those bytes take 101 s. Half of the cores have no executor.

| Phase | Start | 50% | 90% | Last | Launch tails | Tasks | Sending | Other CPU | Disk | Store | Peers | Memory | Copies | No task | MB/s in | The last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rechunk | 0.0 | 64.7 | 67.0 | 70.9 | 4.0 | 7% | 0% | 33% | 0% | 24% | 26% | 4% | 0% | 6% | 105 | No. 11: 1.2x CPU, 1.1x bytes, 24% stolen |
| climatology | 70.9 | 80.0 | 80.1 | 80.1 | 0.7 | 9% | 0% | 34% | 0% | 23% | 0% | 4% | 1% | 28% | 126 | No. 5: 1.1x CPU, 1.0x bytes, 2% stolen |
| regression | 80.1 | 88.3 | 88.4 | 88.4 | 0.4 | 15% | 0% | 32% | 0% | 23% | 0% | 8% | 0% | 22% | 137 | No. 6: 1.1x CPU, 0.9x bytes, 0% stolen |
| stencil | 88.4 | 124.9 | 128.1 | 132.0 | 3.9 | 9% | 0% | 32% | 0% | 19% | 1% | 6% | 0% | 33% | 84 | No. 9: 1.1x CPU, 1.1x bytes, 14% stolen |
| filter | 132.0 | 152.2 | 155.4 | 155.6 | 0.1 | 13% | 0% | 30% | 0% | 19% | 0% | 15% | 0% | 22% | 134 | No. 1: 1.2x CPU, 1.1x bytes, 5% stolen |
| global mean | 155.6 | 171.1 | 171.5 | 171.5 | 0.7 | 7% | 0% | 30% | 0% | 26% | 26% | 5% | 0% | 6% | 192 | No. 1: 0.9x CPU, 0.1x bytes, 1% stolen |
| write | 171.5 | 186.5 | 188.7 | 189.1 | 1.2 | 6% | 0% | 34% | 0% | 25% | 0% | 5% | 0% | 29% | 164 | No. 15: 1.3x CPU, 1.1x bytes, 1% stolen |
| commit, publish | 189.1 | 228.8 | 229.2 | 231.8 | 0.0 | 1% | 0% | 19% | 0% | 9% | 0% | 0% | 0% | 71% | 87 | No. 7: 1.0x CPU, 1.0x bytes, 21% stolen |

The last phase is the lookup of the stations, which 18 tasks made by reading most tiles each. It is now [one pass on all executors](scratch.md), which has
not run on these machines. An earlier run at 8a13af57, with tiles of 62 MB, was stopped after its second launch had taken 180 s: the shuffle
had no merge level, and made millions of requests of 10 KB.

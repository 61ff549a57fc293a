# The speed of scratch after each function's result is stored

The main job on 4.15 GB in ERA5's layout, on a dedicated machine of 32 cores. 52635c15 is the code that [stores each result](cost-of-stored-results.md), before the changes below.
Bytes are multiples of the data. **No separate machines were used for these changes.**

## Scratch in a directory (S2)

`beyond_memory --rounds 1 --warmups 0 --cores 4 --scratch DIR`, in `/dev/shm`. bf7591fc and f32efb3f ran alternately, three times, with the four rows side by side.
Every run was verified, and decoded the archive once. Dask ran only beside f32efb3f, which loaded the machine a little more.

| Memory | Version | bf7591fc, s | f32efb3f, s | I/O before | After |
| --- | --- | --- | --- | --- | --- |
| 0.5 | Arrays | 33.6, 24.5, 24.5 | 35.4, 31.5, 29.7 | 7.8 | 11.8 |
| 0.5 | xarray | 33.7, 26.6, 25.7 | 39.2, 36.5, 32.4 | 6.5 | 10.6 |
| 0.25 | Arrays | 50.3, 41.2, 41.2 | 60.0, 55.8, 53.0 | 7.8 | 11.8 |
| 0.25 | xarray | 48.4, 38.9, 38.9 | 55.5, 52.5, 49.2 | 6.6 | 10.7 |

Dask's `p2p-compressed`, the only variant that ran, took 70.0 and 68.8 s at memory 0.5. A limit of 78 s on each command cut off its first run, and the end of the other two commands.
**At memory 0.5 the arrays are 2.2 times as fast as Dask, which meets the target, and xarray 1.9 times, which misses it.** The medians are 28% to 37% above those of bf7591fc, because
each function's result is stored. That cost was not regained.

In another series, on a full machine, the arrays took 41.7, 32.5 and 27.9 s at memory 0.5, against 36.3, 28.3 and 26.9 s for bf7591fc, and 74.0 and 69.3 s for Dask.
At memory 3 they took 31.3, 30.2 and 31.1 s, against 21.0, 20.6 and 20.6 s, with an I/O of 8.9 against 1.1.

## Scratch in a bucket

A model of two of the 16 machines: two nodes of 778 MB with four executors each, tiles of 28 MB, and MinIO behind 20 ms and 90 MB/s per connection, all on eight cores.
The archive and the output are in the bucket too. The versions ran side by side, three times. The sums of both series were equal in all runs. A smaller job in a bucket was verified whole.

| Step | bf7591fc, s | Now, s | Read and written: bf7591fc or 52635c15 | Now |
| --- | --- | --- | --- | --- |
| Rechunk | 14.9 | 25.7 | 0.75, 0.80 | 0.72, 0.73, and 0.50 between the nodes |
| Climatology | 5.2 | 4.6 | 0.39 | 0.35 |
| Regression | 5.5 | 4.3 | 0.38 | 0.35 |
| Stencil | 19.6 | 18.2 | 0.46, 0.62 | 0.41, 0.42 |
| Stations | 28.6 | 2.8 | 0.57 | 0.38 |
| Four filters | 12.8 | 40.0 | 2.24, 2.43 | 1.75, 1.80 |
| Global mean | 4.8 | 3.6 | 0.55 | 0.47 |
| Write | 10.2 | 16.6 | 0.55, 0.54 | 0.47, 0.54 |
| **Job** | 104, 102, 100 | 119, 116, 113 | 5.90, 4.40 | 4.94, 3.51 |
| Requests | 33,800 | 22,900 | | |

The steps are medians. The bytes of the fourth column are those of 52635c15; bf7591fc read 4.68 and wrote 2.57. In other series 52635c15 took 89, 92 and 101 s with 35,700 requests.

**The job is slower than both, although it moves 18% fewer bytes than 52635c15 in 36% fewer requests.** Two fixes cost more than that gains. One stores the four filters. The other
[counts the clients' processes](../bugs/store-clients-exceed-memory-limit.md), which both older versions ran beyond the limit. By itself it more than doubled the time up to the stations.
A node of the present code peaked at 759 MB on a quarter of the data.

## Each change

| Change | Its own gain |
| --- | --- |
| [Relays](../decisions/scratch-relays.md) | The job up to the stations: 90 s to 67 s, in three runs each |
| Writers are admitted by all free memory, idle executors end, and slabs are smaller | The same: 67 s to 53 s in one run. Without the ending, 54 s in another series, with a quarter fewer tasks at once |
| Further executors for files beside scratch | The write of a quarter of the data: 15.0 s to 9.7 s, in single runs on a loaded machine |
| [The exchange](../decisions/shuffle-exchange.md) | Up to the stencil: 30,500 to 13,400 requests, and 261 to 198 CPU-s with the server. No time here, where it saves no level. On 16 machines it plans two levels instead of three |
| [Zstandard and single faces](../decisions/scratch.md) | 10.3 to 8.4 times the data. Zstandard gained no time with the store on the same cores |
| [Cached inputs](../bugs/cached-input-of-scratch.md) | At memory 3, one decoding instead of two, and an I/O of 8.9 instead of 10.9 |
| A dropped array is unlinked in eight threads | In a directory, the filters took 9.6 s instead of 11.6, in one run each |
| A launch does not wait for the deletion in a bucket | Not measured. SeaweedFS took 45 ms per key on separate machines, so each launch would have waited its 5 s |
| A small read is split into four requests | Not measured by itself |

## What stands in the way

- **Three of the filters' four results are written and read, and then dropped.** That is a third of the bytes. In precise mode a launch must finish on every tile before its line
  returns, and only then can the program drop its result. Nothing but a prediction can know that earlier, and no prediction may decide what is stored.
  A function that is proved to be pure still skips them.
- **Fixed memory.** Of 778 MB, the node's own processes take about 150, a relay 90, each writer 32 and each executor for files 75. About three tasks and writers run at once, and two in the write.
  The cores are half idle, and each task waits for its own requests.
- In a directory the profile is flat. The kernel's allocation of pages for `/dev/shm` is the largest item, with a sixth of the filters' time.

## Tried or considered, and not kept

| Idea | Result |
| --- | --- |
| Executors keep their heap between slabs | 5% less CPU time, and a node peaked at 1,106 of 1,038 MB |
| One pass that runs predicted functions and writes every result | Not built. It saves three reads, about a tenth of the traffic. It needs five arrays in scratch at once, and an error or a lost node repeats all four functions |
| Leave a dropped result unwritten, and run its function again after a misprediction | Not built. The second run can raise after its line has returned |
| Keep recent tiles in free memory | Not built. At a memory of 0.25 the temporaries leave room for less than a tenth of an array |
| Read the next task's tile while computing | Not built. It needs the memory of a further task. On 16 machines the filter and the write had reached about 80% and 100% of the rates of plain requests |

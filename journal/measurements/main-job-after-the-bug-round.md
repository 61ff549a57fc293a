# M6, S1 and T5 against bf7591fc

Otherwise idle virtual machines of 32 EPYC cores. The two commits ran alternately, three times each and each time on a new cluster, with the later commit's
benchmark code. Every run was verified. Figures are in the order of the runs. Dask is pipelined, with P2P, and ran only beside the later commit.

**M6 and S1 miss their targets of speed, and T5 meets its own.** M6 is unchanged. S1 with xarray and T5 are slower than they were.

## M6

`two_hosts --cores 32 --version array --version xarray --dask p2p --rounds 1`, at 1919f907. Seconds of the second job, and of the first in parentheses.

| | bf7591fc | Now |
| --- | --- | --- |
| Arrays | 4.61, 4.37, 4.11 (7.81, 4.97, 4.52) | 4.22, 4.16, 4.24 (5.08, 4.96, 4.81) |
| xarray | 4.25, 4.27, 3.93 (6.13, 4.65, 4.51) | 4.25, 4.33, 3.91 (4.68, 4.73, 4.48) |
| Dask | | 5.65, 4.62, 4.24 (7.81, 6.83, 6.17) |

That is 1.09 times Dask's speed by the medians, and 1.7 times the [roofline](main-job-on-two-hosts.md#roofline) of 2.5 s, which was not run again.

## S1

`beyond_memory --cores 16 --rounds 1 --warmups 0 --memory 5 --memory 3`, at be07e7c7. This machine was noisy: its cores waited 232, 49 and 47 s for the host during the runs of
bf7591fc, and 183, 117 and 9 s during the others. Every run decoded the archive once. *Sent* is a multiple of the data.

| Memory | Version | bf7591fc, s | Now, s | Sent |
| --- | --- | --- | --- | --- |
| 5 | Arrays | 16.7, 8.1, 8.7 | 9.8, 9.2, 7.7 | 0.6, then 1.9 |
| 5 | xarray | 9.5, 6.7, 7.4 | 9.4, 9.1, 7.5 | 0.6, then 1.9 |
| 5 | Dask | | 12.9, 10.8, 9.0 | |
| 3 | Arrays | 11.9, 8.8, 9.2 | 9.8, 9.4, 8.2 | 0.6 |
| 3 | xarray | 9.7, 8.2, 8.1 | 10.3, 10.5, 9.2 | 0.6 |

At a memory of 5 the job is 1.2 times as fast as Dask. An earlier series on a quiet machine with 32 cores compared bf7591fc with c8601d32, in three consecutive jobs on one cluster that were not verified:

| Memory | Arrays, bf7591fc | c8601d32 | xarray, bf7591fc | c8601d32 |
| --- | --- | --- | --- | --- |
| 5 | 6.8, 6.3, 6.2 | 7.6, 6.8, 6.6 | 5.5, 5.3, 5.1 | 6.0, 6.0, 5.9 |
| 3 | 9.4, 8.7, 8.7 | 8.8, 8.2, 7.8 | 7.7, 7.6, 7.3 | 7.2, 7.4, 7.3 |

| Loss | The fix that costs it |
| --- | --- |
| Memory 5: about 7% with arrays and 14% with xarray | [Storing a function's result](cost-of-stored-results.md). Its one backup takes 0.35 s, and it no longer shares a pass with the next function |
| Memory 3, xarray: 6% to 28% in the three pairs, with less CPU time | Not bisected. It appeared after c8601d32. The likely causes are the stricter limits on memory: c8082513 counts the halos of a window, and a2e7c9d7 the executors that have written files |

## T5

`sustained_throughput --nodes 600 --cores 32 --duration 15 --read-interval 2`, at cd6a688a. Committed tasks/s, without a fused launch or an epoch.

| bf7591fc | Now |
| --- | --- |
| 95,418; 95,687; 102,324 | 89,451; 93,119; 96,073 |

That is 3% to 6% less. In the simulator, a launch makes 13% more calls in `node` and 65% more in `protocol`. Most come from two fixes: the bounded caches of long grids
([planning cost](../decisions/planning-cost.md)), and the accounting of a store's clients and of the largest block within `memory_limit`. Their times were not measured separately.

## What stands in the way

From the dispatch and completion times of each launch in that earlier series. *Work* is the executors' time divided by 32.

| Case | Step | Seconds | Work | Cause |
| --- | --- | --- | --- | --- |
| M6 | The whole job | 5.2 | 3.6, and 4.5 with all processes | The cores are busy. A profile has no item of the runtime above 6% but the copies of tiles and results |
| M6 | Rechunk | 0.83 | 0.18 | The transfers, and forks. A new client replaces every executor that has run a function, and a fork takes the node's loop 11 ms, so 0.18 s for 16 |
| S1, memory 3 | Stencil and filters | 3.9 | 1.5 | By the estimates of temporaries, which are five times a tile for a recomputed function, only 5 to 7 of a node's 16 executors may run |
| S1, memory 5 | Filters | 2.1 | 1.1 | The same limit, and 72 tiles take three waves |
| S1 | Climatology | 0.55 | 0.15 | Twelve launches read the cache and warn, so each is planned (10 ms) and committed before the next |
| S1, memory 3 | Rechunk | 1.5 | 0.25 | Its slabs follow each other, with a barrier after each |

Lowering the estimate would risk `memory_limit`: such a task has been measured at 3.9 times its tile. Replacing stale executors when a client detaches would
shorten only a second client's first job. Neither was built.

## Bytes between hosts

The shuffle and one backup are the least for a stored result. With disks, or with ample memory, the array version moves just those. The rest:

| Where | Extra copies | State |
| --- | --- | --- |
| No disk, memory about 7.5 to 9 | 4, now 1 | [Launches replace their input](../decisions/replacing-launches.md). The stencil still commits, because it has read the cache |
| xarray | 1 | Its variable `window_means` is alive at the write, so P4 covers it |
| More than 128 nodes | A second step of the shuffle | It keeps the links few, and now [overlaps the reads](../decisions/shuffle-waves.md) |
| No disk, memory 5.3, four nodes with uneven blocks | 2.2 in one trace | Open. The filters' cache plan was dispatched and replaced by the ordinary one, so three consumers ran them again |

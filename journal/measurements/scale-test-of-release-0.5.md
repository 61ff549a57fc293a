# The scale test of release 0.5

## Questions that one machine cannot answer

Written before the clusters were started. The same scripts passed on one machine first.

1. X1, on 16 machines with a store on machines of its own. With data of four times the memory limits, does the job survive a real power
   loss in mid-shuffle, in which connections are not closed? If all machines lose power, does a new cluster of 12 restore and verify the last
   checkpoint? How do Dask and the network's limit compare on the same machines?
2. X2, 600 nodes. Does the job give right values when a whole failure domain, an eighth of the machines, loses power in mid-job? Does stored data
   survive that while 10,000 tasks fail? Is the task rate above 40,000 per second without fusion? These depend on the number of nodes and on
   separate kernels and links, and not on one node per machine, so 75 machines of 8 cores run 8 nodes each.
3. F4, added before its runs. On one machine, 1 of 6 preemptions lost data, while all nodes shared four cores. With a link and cores for each
   host, does a quarter of the hosts hand over its only copies in half the time of a whole drain?

## Method

The machines are virtual and share their physical hosts: some lost half of their CPU time to the hypervisor, and which ones changed over
time. The store is SeaweedFS 4.18, with a gateway on each computing machine and the volumes on machines of their own. The client, the three
coordinators and the store's metadata share one more machine. Each figure is one run. A power loss kills the processes without closing their connections, and
the machine is back at once, so peers that send to it get a reset.

## X1: 16 machines, data of four times the memory

50 GB in 1,860 tiles of 28 MB. Each node has 4 executors, 778 MB and no disk. Dask has one worker with the same limit on each machine, and a local disk.
The runs are in the order in which they were made.

| Run | Commit | Seconds | Verified |
| --- | --- | --- | --- |
| Arrays | bf7591fc | 374 | Yes |
| The same, with a power loss. The store ran full, because its compaction had failed | bf7591fc | `ScratchError` at the `rechunk` line, with a rollback | |
| Dask, `p2p-compressed`, 4 threads | | All 16 workers paused, and no task finished in 20 s. Stopped | |
| Dask, 2 threads | | 325 | Yes |
| Arrays | 11f4359d | **174** | Yes |
| The same. One machine loses power after 26 s, in the shuffle, and does not return | 11f4359d | **215**; the archive is read 1.03 times | Yes |
| Dask, 2 threads | | 323 | Yes |
| All 16 lose power after 27 s of another job, and the client and coordinators are killed. A new cluster of 12 restores the checkpoint of the run of 174 s | d6f31214 | Restored 7.6 s after the start of the coordinators | Yes, after 133 s |

**X1 is verified, and misses its speed: 1.86 times Dask instead of 2, and 1.7 times the network's limit instead of 1.25.** The machines received 243 GB. Plain TCP
between them moved 150 MB/s on the slowest, which gives 101 s. Dask was not tried with one thread, with `tasks`, or without compression. The xarray version was not run.

| Step | bf7591fc | 11f4359d | Cause |
| --- | --- | --- | --- |
| Stations | 65.8 | 3.8 | Only 4 of 64 executors read. One machine could not show this, because it has few executors. See [scratch](scratch.md) |
| Climatology and regression | 36.5 | 12.3 | Idle nodes now take blocks from slow ones; partly the machines |
| All others | 272 | 158 | The code of these steps is the same, so this is the machines |

So about 62 to 86 s of the 200 s are the two changes, and with the machines of the first run, `reorder` would only about tie with Dask. Dask's two runs, before and after, are equal.
In the run of 174 s, cores have no task for 33% of the stencil and 34% of the write: those still wait for the slowest host.

The dead cluster left 8.2 GB in its scratch prefix. Another cluster does not delete that, as the manual says.

## F4: notice for a quarter of the hosts

The same 16 machines at d6f31214, with 12 GB of unseeded random values in two copies, and a loop of small launches. Four nodes get SIGTERM, and 4 to 10 of the 128 shards have all holders
among them. A checksum of every tile is compared afterwards. The script was `correlated_failures notice` adapted to an existing cluster, and is not in the repository.

| The four nodes are killed after | Rounds | Result |
| --- | --- | --- |
| Their drain, which took 4.5 to 11.7 s | 4 | Correct |
| 5.8 s | 1 | Correct |
| 2.3 s, half of the shortest drain | 3 | **Correct** |
| 0 s, as a control | 1 | `DataLostError` |

Three of the four whole drains were meant to be killed, but the script missed the nodes' processes. Two earlier rounds, with 24 and 48 GB, reached the script's timeout without a verdict. The first
missed the departure, because nodes returned before the last had left. In the second, the four returned 0.3 to 10 s after the drain, and the check had not ended 25 s later, while
their shards were still being copied. That it only waited for those copies is an inference.

## X2: 600 nodes

At 3649f0e1, on 75 machines of 8 cores. Each node has its own host label, one executor and 1,670 MB, so all traffic is encrypted. There are 8 failure domains, and the one that
fails has 10 machines and 80 nodes. The store is 24 machines of 4 cores. The job has 188 GB in 3,042 tiles of 62 MB, and the dashboard was polled throughout.

| Run | Result |
| --- | --- |
| The job, first run | 164 s, verified: 74 s to read and shuffle, 47 s to compute, 43 s to write. One machine with half of its CPU stolen was last in four steps, and cost the stencil 15 s |
| The job again. The domain loses power after 71 s, with all filters done | **132 s, verified.** The cached tiles of the lost nodes were made again, which read the archive a second time. The shuffle took 43 s. There is no undisturbed second run to compare |
| 10,000 failing tasks per cycle on a stored array. The domain loses power | 96 cycles, each with the right error and values. That cycle took 3.0 s |
| Tasks without fusion, 19,200 tiles of 8 KB per launch | 2.7 million per second for 30 s, with no epoch and `launches_fused` of 0 |
| The dashboard's lag | 3.3 and 2.8 s, which misses U1's 2 s. Its cost was not measured here |

**X2 is met.** The limit of the job is about 60 s, if these machines move the 150 MB/s of the other cluster: each receives 4.8 GB in the read and shuffle, the store takes 90 GB, and tasks need 3 s.

- The 80 evictions took 14 and 7 epochs, within 4 s. One epoch would do.
- The stored array of the third run has only 5 MB. The job's large arrays were cached, so no large repair was tested at this size.
- Eight nodes share a machine's counters, so the table's shares of CPU time are not valid for this cluster.

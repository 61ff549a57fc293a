# The main job on 32 cores

A measured roofline and later figures are in [main-job-on-two-hosts.md](main-job-on-two-hosts.md).

## Problem

M6 took 4.5 s against 5.6 s for pipelined Dask, and the aim is half of Dask's time. With shared memory the job took 4.2 s, so the
transfers were not the cause. All figures are from otherwise idle machines of 32 virtual EPYC cores, with 4 GB in 128 tiles.

Release 0.2 had once been timed at 3.1 s with shared memory. That is no regression. In turn on one machine, 2 nodes of 16 executors,
six runs each after the first of a cluster: 9fe0683 took 4.25 to 4.44 s, and 6e06ef1 4.03 to 4.33 s. The machines differ.

## The machine is bound by its memory

CPU seconds per GB, for tiles of 31 MB, with no runtime involved:

| Processes at once | Read | Copy | `smooth_tile` | `filter_tile` |
| --- | --- | --- | --- | --- |
| 1 | 0.05 | 0.11 | 0.49 | 0.19 |
| 8 | 0.09 | 0.23 | 1.06 | 0.44 |
| 16 | 0.15 | 0.40 | 1.90 | 0.68 |
| 32 | 0.28 | 0.68 | 3.47 | 1.22 |

From 8 to 32 processes the total rate grows by only 1.2 to 1.4 times. So a step costs what it moves through memory.

## Timeline and roofline

Two hosts, at 529c0dd, from a log of each task's start, end and CPU time. The log slows the nodes' loops, which inflates the rows
of small tasks. "Least" is the step's passes at the rates above, plain TCP's 1.27 CPU-s/GB, and the write's costs in
[main-job-roofline.md](main-job-roofline.md).

| Step | From, to, s | Cores held, CPU-s | Least | What the difference is |
| --- | --- | --- | --- | --- |
| Read and rechunk | 0, 0.56 | 12.1, with the transfers | 7.9 | 15,000 parts; the cipher |
| Climatology: 13 stages of small tasks | 0.57, 0.96 | 10.3 | 1.1 | Executors wait for the node's loop half of the time |
| Subtraction | 0.92, 1.12 | 4.4 | 2.7 | The hash |
| Mask and two contractions | 1.05, 1.46 | 11.0 | 2.8 | A cast, `where`, and BLAS's packing |
| `solve`, twice, and the squashed prediction | 1.44, 1.71 | 5.4 | 2.4 | Two barriers |
| Stencil | 1.63, 2.33 | 19.5 | 13.9 | The halo's assembly and the result's copy |
| Stations, and the filter four times | 2.35, 3.53 | 33.0 | 19.5 | Four copies of results |
| Global mean | 3.33, 3.62 | 3.8 | 2.2 | |
| Write of the trend; last copy | 3.64, 4.01 | about 10 | 5.5 | The cipher |
| Write | 4.01, 4.42 | 10.9 | 4.6 | Page allocation in `/dev/shm`, 3.1 |
| Total | 4.4 | 120 | 62.6 | |

The roofline is 62.6 / 32 = **2.0 s**, and the job's own two functions are over half of it. The target of 2.8 s is 1.4 times the
roofline, which leaves room for the transfers' cipher and one copy per result, and for nothing else. The cores are idle for about
15% of the job, so no barrier is worth more than 0.1 s.

## Changes

Three runs each after the first, on one machine.

| Change | Seconds | Kept |
| --- | --- | --- |
| None | 4.23, 4.19, 4.23 | |
| Contractions in strips of 2 MB, so that the cast and `where` stay in the cache | 4.18, 4.24, 4.21 | No. Their CPU time fell by 1 s of 7 |
| With the strips: a time slice of 0.1 ms for the node's loop (`sched_setattr`, Linux 6.12) | 3.98, 4.06, 3.97 | The slice |
| That, and executors at nice 10 | 3.98, 3.95, 4.17 | No |
| That, and no polling in executors | 4.04, 4.09, 3.97 | No; small launches need it |

The loop wakes beside a running task even when polling executors have free cores, because those do not look idle. The short slice
lets it preempt that task, and does not change its share. I had expected the strips to gain most.

At 23d556f, on another machine, `two_hosts --cores 32` took 4.37 to 4.51 s against 5.55 to 6.03 s for Dask, and 4.02 to 4.17 s with
shared memory. That is 1.27 times Dask's speed, as before: the slice's gain is smaller than the difference between machines.

## Not built

| Idea | Bound on its gain | Why not |
| --- | --- | --- |
| Let NumPy allocate a function's result in the output block | 0.05 s per stored result, since the hash still reads it | A function that keeps its result could change a named block. [Fusion](../decisions/launch-fusion.md) removes most such copies |
| Overlap the last copy with the write | About 0.2 s | The job first publishes the small trend, which needs the commit of everything before it. Both phases fill the cores |
| Issue a block's small stages together with its large ones | About 0.2 s | It changes the issue order, on which the progress of the oldest task rests |
| Fault the arena in ahead | Nothing, unless done before the job | A new virtual machine's first run has 95 to 115 s more of system time and takes 7.5 s; a new cluster on a used machine takes 4.6 s. The first stage already faults on every core, and faulting at start-up would make idle nodes take their whole limit |

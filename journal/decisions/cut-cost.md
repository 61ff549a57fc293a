# Cuts that cost more than they protect

## Problem

On 467 machines of one core, the main job on 188 GB copied 1,104 GB to backups, 5.9 times the data. On 16 machines it copies
the data once. The arenas had 3.8 times the data.
One machine was slow, so launches took 5 to 50 s, of which the median machine needed about 1 s,
except in the rechunk.

The first guess was that every copy was a timed cut, and that most were abandoned. The activity logs show six copies that
each transferred the whole array, 10 to 40 s apart. The timed interval was at least 40 s, so there are two causes:

1. The rechunk took 51 s, more than ten times the assumed 4 s of its copy, so a timed cut followed it. The mean executor had worked for 1.1 s.
2. The committed version died in the next step. It exceeded a quarter of the arenas, which forced a cut to free it. That cut copied
   a version that died in turn, and so on. **After any commit, a loop on more than a quarter of the arenas copied as often as it could.**

## Decision

| Rule | Reason |
| --- | --- |
| A large timed cut is compared with the mean node's work, not with the wall time | The restricted replay repeats one node's share. The bound of 600 intervals is still in wall time, as is the interval of a cut below 16 MiB |
| Waiting for inputs counts for at most one transfer of the outputs | Without it, a loop of shuffles on a slow network would have almost no work. In full, it would count every node's wait for the slow one |
| An irreproducible launch counts with the wall time | Its loss can need the full replay |
| A cut for dead data must copy at most half of what it frees, unless the next step would not fit | With two replicas, a loop peaks at four times its array both with the cut (two versions, each twice) and without it (the dead one twice, the input and the output). Halving bounds the sum of all such copies |

Not chosen: skipping every cut whose versions the window overwrites. A checkpoint of a loop always copies such a version, and still
shortens the replay. In precise mode the window is also empty when a launch retires.

## What each change gains

One loaded machine, 4 cores.

| Change | Work | Before | After |
| --- | --- | --- | --- |
| Timed cuts | `slow_node_cuts --rate 2500kbps`: 1 GB, 8 nodes, one slow link. No cut for dead data occurs. One run | 99 s, 2.9 copies | 56 s, 1.06 copies |
| Dead data | `persist()` of 512 MiB, ten times `map_blocks` and `sum`, then `sync()`. Four TLS hosts, memory 5.1 times the data. No timed cut occurs | 5.2, 4.5, 4.9 s; 6 copies | 2.5, 2.1, 1.8 s; 1 copy |
| | The same with memory 4 times the data | 5.4, 4.5, 5.3 s; 6 to 7 copies | 2.3, 1.7, 1.9 s; 1 copy |

A node that was throttled to 4% of its speed did not reproduce the problem, because the cluster removed it during the rechunk.

## The cost of a failure

`job_recovery M2 --shape 240 540 960`, on the same 4 cores. Each kill is divided by the preceding undisturbed run. The load of the machine
varied by a factor of two, and timeouts ended both series of 16 nodes early, so no kill fell into the last fifth of the job.

| Policy | Nodes | Time of each kill |
| --- | --- | --- |
| Before | 16 | 1.26x, 1.14x, 1.35x |
| After | 16 | 1.19x, 1.15x, 1.22x, 1.38x |
| After | 8 | 1.19x, 1.32x, 1.48x, 1.26x, 1.46x. A sixth pair ran beside other tests |

The undisturbed job sends the same bytes under both policies: it is too short for a timed cut. So R4 is as before, met in the median only.

`cut_policy --side 4096 --nodes 4` does take timed cuts. Seconds of three rounds with two kills each. Undisturbed times agree within the noise.

| Step of the loop | Before | After |
| --- | --- | --- |
| One tile, 300 steps | 3.4, 3.9, 4.4 | 6.0, 3.5, 2.9 |
| Stencil, 100 steps | 5.2, 5.2, 4.9 | 5.9, 6.0, 4.4 |
| Shuffle, 80 steps | 4.2, 5.1, 4.2 | 3.9, 5.1, 5.5 |

Medians change by -10%, +13% and +21%, and the ranges overlap. Three rounds cannot exclude a cost of that size.

## What remains

A cut still begins after 600 intervals of wall time, whatever it protects. The version that it commits stays pinned until the next commit.

Admission counts every version twice, also an uncommitted one. If three versions of a loop's array exceed the capacity, as
without a disk, each step after the first commit still waits for a cut.

## Independent review

Local clusters of three hosts with one executor each, on 4 loaded cores. One run each, unless several figures are given. "Before" is the same source without this change.

A client looped over 48 MiB and was killed. The age is from the return of the recovered step to that of the last one. Every recovered array was uniform, so of one step.

| Loop | `commit_interval` | Age | Before |
| --- | --- | --- | --- |
| `map_blocks` over 48 KiB instead | 0.5 | 0.4 s | |
| `map_blocks`, 20 ms per tile | 0.5 | 0.4 s | |
| The same, then idle for 2 s | 0.5 | The last step | |
| The same after a durable sync, and the cluster restarts | 0.5 | 4.2 s: step 383 of 440 | |
| `map_blocks`, 20 ms per tile | 0 | 2 to 3 steps | 2 to 3 steps |
| `x += 1` and a read | 0.5 | 8.2 s, 4.2 s | 1.2 s |
| The same | 0.01, so at most 6 s | 2.9 s | |

All are within the limit of 600 intervals. The default limit of 300 s was not reached. Release 0.4 also promised a commit whenever one would free
much memory, so the changelog has an upgrade step.

Automatic checkpoints with an interval of 3 s came every 3.0 to 3.5 s in a loop that published every tenth step. A name that was published once was written 3.8 s into the loop.

Loops of 12 steps ran on arrays of 20%, 30%, 36% and 47% of the capacity, with a disk of 1 MiB and one as large as the memory: `map_blocks` in both modes,
`x + 1`, `x += 1` and alternating rechunks. None hung, and 39 of 40 gave the right values. The rechunk of 47% with the disk of 1 MiB raises `ClusterMemoryError` from a
full node. It does so without this change too, and 44% passes under both policies, in two runs each.

# Cuts that cost more than they protect

## Problem

On 467 machines of one core, the main job on 188 GB copied 1,104 GB to backups, 5.9 times the data. On 16 machines it copies
the data once. The arenas had 3.8 times the data. One machine was slow, so launches took 5 to 50 s, of which the median machine needed about 1 s,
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

## What remains

Admission counts every version twice, also an uncommitted one. If three versions of a loop's array exceed the capacity, as
without a disk, each step after the first commit still waits for a cut.

# Repeating only what was lost

## Problem

An epoch discarded every uncommitted block except the results of slow tasks. The main job commits once, at its end, and
its tasks are fast, so one kill on 14 machines turned 4.3 s into 7.4 s and doubled the traffic. On 997 machines three
failures turned 20 s into 61 s.

## Decision

Retired launches stay retired. The nodes list what they lack, the driver derives stages for only that from its log, and
dispatches them ahead of the window. Running launches resume. The options below were decided by reasoning and estimates,
not by building both, except where a measurement is given.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where a restored block goes | Under its old key. The node compares the digest before it names the block | A new version that shares the surviving blocks, verified by a sum in the driver. Until that check its blocks are unverified, so a second failure must discard them, and younger launches must wait |
| What is compared | One digest per block task, 20 bytes, which the driver keeps until the commit | A sum per version. It needs the digest of every surviving block, and a backup that has outlived its primary has none |
| Where derived blocks run | On the shard of the original block, so a lost node's 8 blocks go to its 8 partners. Per-tile stages are divided among a node's executors | Spreading tiles over all nodes. The climatology has 12 whole-block reductions over each block, and each would gather it again. Stealing already spreads slow tasks |
| How a stage is restricted | A `Placement` that lists its blocks. The nodes enumerate and fetch as always | A block list in `Dispatch`: temporaries would still need a placement for their readers |
| Granularity | Elements without a kernel, tiles for a user's function, blocks for a built-in kernel | Whole blocks throughout: a halo of one cell would triple the shuffle that is repeated |
| A lost reduction | Keep dead results of reductions until the commit: 17 MB per node in M2, 7% of the data | Copying small versions when they retire. It sends bytes in every undisturbed run, and `x - x.mean()` still needs the dead mean |
| A running launch | Nodes record finished tasks. The next `Dispatch` names the old ids, and the blocks get the new ones | Keeping the ids. A function that is not deterministic could then give one key two values, and a returning node has the older |

A resumed block is valid only if its inputs keep their bytes. Retired inputs are verified. Unretired ones are trusted if
built-in code alone computes them; that is an assumption, and no digest checks it. A source without a fingerprint
can change during the recovery. Relying on the task's report of such a read was wrong, because the report can be lost with
its node. So each `Source` records at its opening whether it detects every change, and one that does not say so counts as
changing. Asking the source during the recovery would unpickle readers and their connections on the I/O thread.

## Results

`job_recovery M2`, against undisturbed runs that alternate with the disturbed ones. Every run was verified.

| Cluster | Kills | Time: median, worst | Bytes: median, worst |
| --- | --- | --- | --- |
| 16 machines of 4 cores, 4 GB in 2,392 tiles | 10 | 1.26x, 1.44x | 1.03x, 1.25x |
| One loaded host, 16 nodes on 8 cores, 1 GB in 598 tiles | 5 | 1.19x, 1.23x | 1.04x, 1.31x |
| One loaded host, 16 nodes on 4 cores, 0.5 GB in 598 tiles | 10 | 1.09x, 1.76x | 1.03x, 1.11x |
| The same with `--full-replay` | 5 | 1.70x, 2.02x | 1.48x, 1.49x |

R4's bytes are met. Its time is met in the median and missed in the worst case. On 4 cores, two of ten runs took over
1.35x; their shuffles, which preceded the kill, were already twice as slow, so the host's load had a part in that. There
the tasks were 1.04x in the median and 1.13x at worst, against 1.53x and 1.70x with the full replay. On 8 cores the
listing took 20 to 30 ms and the plan 10 to 13 ms of CPU, about 70 microseconds per block that it follows. Of a replay
of 0.5 to 0.8 s, the first 0.25 to 0.4 s read the archive again and shuffled the lost part. That is the next thing to
remove, by keeping a shuffle's inputs as evictable blocks; it would cost up to one more copy of the data in memory.
After a kill, 8 nodes also have 9 blocks for 4 executors, which is three waves instead of two.

The undisturbed cost is below the noise of that host. With and without the digests, the kept reductions and the records of
finished tasks, alternately and six runs each, the main job at 1 GB took 11.6 to 16.5 and 13.6 to 15.8 CPU seconds in all
processes, and 500 small launches 0.84 to 1.21 and 0.87 to 1.33. A difference of less than about 10% would not show.

Not measured: R5, and M1's tiles.

## When to force a cut

`cut_policy` with 8 nodes, 144 tiles, 40 steps and `commit_interval=0.005`, once each. The host was overloaded, so only the
counts are given. "Repeated" is the share of tasks that two kills ran again. The cuts are those of the undisturbed run, and
include the final one. These runs preceded the fallback at 90%.

| Step of the loop | Default: cuts, repeated | 4x rarer | Never |
| --- | --- | --- | --- |
| One tile | 2, 13% | 1, 16% | 1, 16% |
| Stencil | 2, 43% | 1, 61% | 1, 111% |
| Shuffle | 6, 6% | 1, 78% | 1, 123% |

The guess was that cheap failures allow rarer cuts. That holds only for a loop within tiles. A stencil's slice grows by a
tile per step, and two shuffles make it everything. The policy cannot tell these apart without planning, so it is
unchanged. Its bound of 600 intervals still makes 50 GB per node copy too often. Next: raise the interval when no stage of the
backlog reads another shard.

## Limits

- A launch in passes has barriers that read every block, so it is neither restricted nor resumed.
- The plan runs on the I/O thread, and is abandoned beyond 50,000 blocks. Stages that read only files do not count.

## How it is tested

Each simulated seed draws the thresholds, so both replays meet every fault and the same model; `--replay` forces one.
Detections of the planted bugs, each in its scenario:

| Bug | Seeds |
| --- | --- |
| The slice omits a halo | 9 of 250 |
| A returning node lists stale blocks by serial | 31 of 250 |
| A restored block's digest is not checked | 58 of 250 |
| A block is resumed although its unretired input runs again | 1 of 120 |
| A block is resumed although a full replay runs its input again | 1 of 120 |

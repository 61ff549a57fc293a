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
of 0.5 to 0.8 s, the first 0.25 to 0.4 s read the archive again and shuffled the lost part.
After a kill, 8 nodes also have 9 blocks for 4 executors, which is three waves instead of two.

The undisturbed cost is below the noise of that host. With and without the digests, the kept reductions and the records of
finished tasks, alternately and six runs each, the main job at 1 GB took 11.6 to 16.5 and 13.6 to 15.8 CPU seconds in all
processes, and 500 small launches 0.84 to 1.21 and 0.87 to 1.33. A difference of less than about 10% would not show.

Not measured: R5, and M1's tiles.

## Where a recovery spends its time

The plan was to keep a shuffle's inputs and to spread lost tiles over all nodes. A timeline of the driver's events in five
kills on 16 machines (M2, undisturbed 3.3 to 4.5 s) showed that both would have gained little.

| Part | Seconds | Change |
| --- | --- | --- |
| From the kill to the new view | 0.07 to 0.23 | None. The debounce is 15 ms of it |
| Listing and plan | 0.01 to 0.17 | None. The listing is slow only beside the traffic of a commit |
| Reading and shuffling the lost part again | 0.11, 0.33 | Inputs are not kept. The lost node's share of them must be read again anyway, the transfer remains, and they would take one more copy of the data |
| The other steps | 0.07, 0.02 | Not spread further. Moving a block of 33 MB to another node for its built-in stages takes longer than all of them |
| Second copies that were in flight | 1.5 s and 1.9 GB, which is 1.52x the bytes | Parts that have arrived survive the epoch (`PartialCopies`) |
| The commit began after the replay | 0.35 | The backups copy during the replay, and wait for a missing block like any reader |
| The 16 copies that the lost node had | Up to 3 | One pair of these hosts moves 25 to 60 MB/s, and sometimes less. No change here |

A copy is resumed by the offsets of its authenticated chunks. The new copy waits until the cancelled read has ended, because
another process may still write to the buffer. Carrying the leases into the next epoch would lose nothing, but the owner's
epoch is what tells a reader that a buffer may have been recycled. Fewer copies at a time would lose less too, and slow every
commit on a network that limits pairs.

After a loss, a pair of nodes has up to three blocks instead of one, because a primary keeps at most 8 partners. I expected
slower commits from that. They took 1.05 to 1.65 s, like undisturbed ones, so the limit stays.

With the two changes, ten kills on the 16 machines took 1.15x in the median and 1.40x at worst, and 1.04x and 1.24x the bytes.
Undisturbed runs took 3.1 to 4.0 s, from TCP timeouts. The three kills in the commit took 1.14x to 1.25x. The worst was a kill in the shuffle,
whose remainder took 1.0 s for 0.3 GB, followed by a commit of 1.7 s. The parts that unfinished tasks have fetched are still thrown
away, up to 0.7 GB. Keeping them, under the renaming of resumed blocks, is the next step; I estimate 0.2 to 0.4 s. They now
arrive in the output block, so that block would have to be kept with a record of its parts.

On one quiet machine with 16 nodes on 8 cores and 1 GB in 598 tiles, 13 kills took 1.15x in the median and 1.37x at worst, and 1.04x
and 1.23x the bytes. None fell into the final commit. Undisturbed runs took 1.66 to 2.41 s, and the one before the worst kill was
itself 1.22 times their median. On 32 quiet cores with 4 GB, only the first half of the job was reached before my timeout: six kills
took 0.94x to 1.22x of the preceding run. Undisturbed runs there took 3.8 to 4.6 s, against 3.8 to 4.7 s before these changes.

## A silent node during the listing

`fault_cost three-pauses` took 1.74 times an undisturbed launch, against 1.25 to 1.27 in release 0.2. The pauses overlap: the
listing of each epoch waited for the next paused node, and nothing was dispatched until its eviction.

| Option | Outcome |
| --- | --- |
| No listing if no retired version is uncommitted | Chosen. 1.27, with 548 tiles reused instead of 312 |
| Otherwise, dispatch the window after 0.5 s | Chosen. If the listing then arrives and blocks are missing, the steps would follow their readers and could deadlock the admission, so the driver asks for an epoch, and waits without a timeout in that one |
| A Squash instead of that epoch | It discards the finished slow tasks |
| Plan from the listings that have arrived | A silent node hides its whole subtree |

## Launches in passes

A loss read the archive again for every pass, and only slow tasks were adopted.

| Option | Outcome |
| --- | --- |
| Resume the finished blocks, as for other launches | Every pass has lost a block, and that block needs every file chunk. The barriers would also release buffers that are still being filled |
| Treat the finished passes as a retired launch, and restore them one at a time | Chosen. It suffices for a join. After a kill at 80%, the reads were still 1.80 to 1.86 times those of an undisturbed run |
| Also copy their results to the backups | Chosen. The test's limit is 1.5 times. The interval is that of a cut, so a short launch copies nothing |
| One entry of the window per pass | A launch would no longer be squashed as a whole |

The driver knows that a pass has finished from the digests of its blocks. A large result of a task reaches it later than
the digest, so its node marks the stage, and such a pass runs again.

## When to force a cut

`cut_policy --side 8192 --nodes 8` on a quiet machine of 8 cores, with `commit_interval=0.02`. Medians of three rounds in
seconds, undisturbed and with two kills at random steps, and the cuts of the undisturbed run. The machine's speed drifted by up
to a factor of 1.7 between rounds, so differences of 15% mean nothing.

| Step of the loop | 4x more often | Default | 4x rarer | Never |
| --- | --- | --- | --- | --- |
| One tile, 1,500 steps | 13.7, 14.5; 49 cuts | 11.2, 11.3; 11 | 8.8, 17.4; 2 | 9.1, 24.3; 1 |
| Stencil, 200 steps | 8.8, 8.7; 25 | 6.6, 8.5; 6 | 9.2, 10.1; 1 | 6.7, 19.1; 1 |
| Shuffle, 200 steps | 14.8, 16.1; 52 | 13.9, 14.4; 13 | 14.3, 19.1; 4 | 14.2, 35.8; 2 |

The default stays. Rarer cuts gain about 20% in the fastest loop and nothing measurable in the others, and they lose more with
failures: the steps of a lost block run one after the other, a stencil's slice grows by a tile per step, and two shuffles make
it everything. More frequent cuts send four times the bytes and gain nothing with failures. The guess
that cheap failures allow rarer cuts was wrong. The bound of 600 intervals was not reached here: at 50 GB per node it makes
cuts follow each other, and a larger `commit_interval` raises it.

## Limits

- Only the oldest launch of the window keeps its finished passes, and not one that reads or fills the result cache.
- The plan runs on the I/O thread, in [slices of 5,000 blocks](../measurements/full-size-counts.md#blocks).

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

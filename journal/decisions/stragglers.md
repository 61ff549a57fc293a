# Stragglers and unhealthy hosts

## Problem

One host of six at a tenth of its speed made a loop 4 times slower. A read that hung on one host never ended. A host that killed its
transfer processes failed correct launches. On 16 machines with links of 160 MB/s, stealing itself made a tail: a slow node gave away 43
tiles of 62 MB within a second, and received their results for 18 s, although it could have run them in 3 s.

Tasks are uneven, so a long running time proves nothing about a host. Each decision below rests on a signal that does not depend on the task.

## Backup tasks

| Trigger | Outcome |
| --- | --- |
| A multiple of the median time | Not built. With sigma 1, 8% of healthy tasks exceed 4 times the median. Their backups cannot win, and each loser costs an executor |
| The executor gets less than half of a core, and the task has run twice as long as a peer's slowest | Chosen. No backup started in 3 runs of about 30 s with sigma 1 |

The peer decides, from its own times, so the driver and the tree carry nothing new. The loser keeps its buffers in an `AbandonedTask`, and the
winner's outputs arrive in new ones. A backup's exception could come from its host, so one is ignored. Ignoring all would hang a task that is
blocked on one host and raises on the others, so two hosts that agree on the tile decide.

Backups alone left the hung host at 3.1 to 3.2 times the healthy step, and the slow one at 4.0 to 6.8.

## Taking the shards away

| Option | Outcome |
| --- | --- |
| Demote the busiest node | Not built: skewed data looks the same |
| Wall time over CPU time | Not built: it misses a slow clock, and blames sleeping tasks |
| Backups that win, as the only evidence | Misses tasks under 0.2 s, and cannot show a recovery. Used for hangs and kills |
| A fixed probe on the busy node and three others, at the same time | Chosen for speed. The leader probes only a node that is 1.5 times as busy as the median |
| Swap primaries and backups, without moving data | Not built: commits would still wait for the host, and one without transfer processes holds no usable copy |

The node takes the first step of a drain, as for a failed disk. Launches and commits then go only to the holders. The probe of a busy
node shares a core with a task (52 ms against 27), and healthy processors differ by 2, hence the limit of 5.

Wrong guesses:

- A lost race counted as a failure from 4 times the backup's time. A backup starts at 2 times and ends at 3, so a hung host was never demoted. It is 2.5.
- After the demotion a step took twice as long, because an array has one block per executor and some executor then has two. Nodes with extra
  shards now split and offer waiting blocks from 0.1 s: 0.85 s to 0.61 s on four hosts, where 0.57 s is the limit.
- The simulator found a pin that leaked when a waiting shuffle task had outputs, and a division by zero in the leader when a probed node restarted at its address.

## Results

`benchmarks.unhealthy_host`, six hosts of 2 cores, 8 tiles of 50 ms per core, three runs. Ratios are of the mean step; five hosts allow 1.2.

| Fault | Detected after | Before | In the 10 s after | After recovery |
| --- | --- | --- | --- | --- |
| Kills executors | 3.4 to 4.4 s | 1.9 to 2.1 | 1.41, 1.46, 1.49 | 0.99 to 1.04 |
| Hangs every task | 5.3 to 5.4 s | 3.1 to 3.2 | 1.44, 1.48, 1.50 | 0.99 to 1.02 |
| A tenth of the speed, by SIGSTOP | 5.1 to 5.8 s | 4.0 to 6.8 | 1.44, 1.46, 1.48 | 0.98 to 1.01 |
| None, sigma 1 | Never | | | |

## Moving shards only when it pays off

On 467 machines of one core, the policy above made the main job slower: 241 s against 204 s without demotion, one run each. One machine was
last in nearly every launch, by 4 to 27 s. Its activity log over 88 s, against the median machine's:

| CPU-seconds | Idle | Stolen | Kernel, outside our processes | Node | Transfers | Executor | Disk wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| That machine | 0.4 | 19 | 27 | 17 | 15 | 8.7 | 0 |
| Median | 59 | 5.3 | 9 | 7.7 | 5.3 | 3.2 | 0.3 |

It received no more bytes than the median, but each process needed 2 to 3 times the CPU time, and its one core was saturated. That points to the
hypervisor. The log has no count of page faults. The probe's limit of 5 was reached only after 80 s, and no longer once the machine was idle.
So it got its shards back after 15 s, as did two others, and the moves stalled the job for up to 25 s each.

Backups and stealing could not help. In its longest tails the machine ran no task, but waited for its own transfers. And both send 62 MB of inputs and
results through the same saturated core.

| Option | Outcome |
| --- | --- |
| A lower limit for the probe | Not built: healthy processors differ by 2, and a probe shares its core with a task |
| Stolen time | Not built: another machine had 27 s of it, and was not last in that run |
| Last in each launch, with the same blocks and bytes | Not enough: tiles that compute or sleep longer look the same |
| The same, while its cores are saturated, its executors get less than half, and most other hosts are not saturated | Chosen. Longer tasks give the executors the core, and sleeping ones leave it idle |

The leader sums that delay, less a tolerated tenth of the time, and divides it among the nodes in the tail. It demotes once the sum exceeds the estimated stall of the move, 2 s plus
the stored bytes at 100 MB/s. A node that fails the probe must have caused a delay too. The shards return after 2 idle minutes, or once the missing
capacity has cost three such stalls: the return, the delay of a relapse, and the next demotion.

The recorded logs, replayed through the monitor with 600 MB per node and without probes, demote that machine after 64 and 54 s of the two runs, and no other.
The largest sum of another machine is 5 s, against the limit of 8 s. A replay shows the decision, but not the gain.

Sixteen local nodes on 4 loaded cores, one of them at a twentieth of its speed only while it has shards. Steps in 50 s, alternating:

| | Steps | Epochs |
| --- | --- | --- |
| Before | 342, 175, 205 | 1, 3, 3 |
| After | 327, 218, 266 | 1, 1, 1 |
| After, without a fault | 305 | 0 |

In the first run the node was never seen draining, so it was probably evicted. `unhealthy_host` on four hosts of one core, one run each:

| Kind | Detected after | Before | After; three hosts allow 1.33 |
| --- | --- | --- | --- |
| `overloaded`, 3 tiles of 0.4 s per core | 15 s | 1.97 | 1.47 |
| `overloaded`, 8 tiles of 50 ms per core, while processes of low priority still counted as saturation | Never | 1.66 | |
| `slow_under_load`, sigma 1 | 7 s | 4.17 | 1.33 |
| `skewed`; `none` with sigma 1 | Never | | |

## Stealing over a slow link

An owner grants a subtask only if the bytes of all open grants move before it could start that subtask itself, and keeps at most one running
time of queue on its link. The rate is measured from finished grants. A block without keys now also updates the stage's cost, which one slow block
used to set for good. Three hosts of 8 executors that share 80 MB/s, with 40 sleeping tiles of 8 MB on the slow owner:

| Tile | Owner alone, computed | Before | After |
| --- | --- | --- | --- |
| 0.3 s | 1.5 s | 4.28, 3.52, 3.50 s | 1.61, 1.57, 1.57 s |
| 2 s | 10 s | 7.2, 7.4 s | 6.7, 6.6 s |

## Stealing reductions over scratch

On 16 machines with scratch on S3, three lost 45% of their CPU time to the hypervisor. The median machine finished its 116 blocks of the climatology in 5 s, and the
slowest in 16 s. Nothing was stolen, because only per-tile functions had a cost. Backups did not help either: they copy running tasks, and the delay was in the queue.

| Option | Outcome |
| --- | --- |
| Grant whole blocks of any slow built-in stage | Not built. A shuffle's output would return uncompressed through the slow host, and a read of a file would miss the decoded cache |
| Grant whole blocks that read 8 times more from scratch than they move | Chosen. Crashed tasks and backups already run whole on a peer, so the messages and the lifetimes are the same |
| Let the thief also write the result to scratch | Not built: the writer is another stage, which needs the block under its name on the primary |

The main job on 1 GB in 300 tiles, on MinIO behind 20 ms and 20 MB/s per connection. Four hosts of 2 executors, one of them stopped for 75% of the time. Single runs, whose results have the same bits:

| Seconds | Climatology | Regression | Stencil | Stations | Filter | Global mean |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 7.4 | 8.1 | 15.4 | 6.0 | 13.5 | 16.2 |
| After | 4.9 | 5.1 | 16.1 | 5.5 | 14.0 | 15.6 |
| Tiles stolen, after | 47 | 50 | 11 | 10 | 0 | 15 |

A sum on five hosts stayed equal to NumPy after an interrupt, a killed peer and a killed slow host, each late in the launch.

## What stands in the way

- **Functions whose results go to scratch**, and writes to files, still wait for the slowest host: 30 s of the stencil's 70 s on those 16 machines.
- **Processors that differ by 2.** Nothing here shortens that tail for tiles of 64 MB that compute for less than the 1.3 s that moving them takes
  at 100 MB/s. A backup that starts when the fast hosts finish ends with the original. It needs primaries in proportion to speed, which the
  probe could supply, but cached results have their only copy on the primary, so capacity would follow speed too.
- **Built-in launches with one block per executor** cannot be split, and by that count take twice as long without one host, as after its loss. So do blocks under 0.1 s.
- **A hung task that writes** gets no backup and gives no evidence, so `to_zarr` straight from a file still waits for a read that hangs.
- **Stages with fewer blocks than nodes** give a peer no time to compare with, so each hang costs 5 s: a small shuffle through scratch took 21 s.
- **The first launch's tail is always paid**, 21 to 31 s on the 467 machines, because one late launch demotes nothing. An overloaded host is also missed if launches take less than two heartbeats.
- **A new leader** returns the shards, and demotes the node again: two needless moves.
- A demotion and its end each start an epoch, which empties the cache of rechunks. A demoted node that has children in the retire tree still forwards their commands.

## Cost on a healthy cluster

Alternating runs with and without all of the above, on 4 cores of a loaded machine. The ranges overlap, so a cost of a few percent would not show.

| | Without | With |
| --- | --- | --- |
| `two_hosts`, 0.5 GB, CPU-seconds of the whole benchmark | 87.1, 89.6, 81.4 | 89.2, 85.2, 87.8 |
| T5 on 4 nodes, million tasks/s | 0.94, 1.05, 1.60 | 0.95, 1.14, 1.35 |

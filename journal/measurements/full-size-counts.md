# The counts of full size

`python -m benchmarks.full_size_counts COMMAND --cores 32` on an idle machine of 32 cores (AMD EPYC), unless a row says
*loaded*, which is a shared machine with a load average of 20 to 40. "Before" is 7e6642d2. Each command ran once;
ranges are its three repetitions.

## Files

| | Before, 6,000 files | After, 100,000 files |
| --- | --- | --- |
| Client CPU per file | 3.23 ms | 0.092 ms |
| Cluster CPU per file | 8.8 ms | 11.6 ms |
| Opening | 20.7 s | 46.9 s |
| Cluster CPU per file in the second reduction | 2.7 ms | 1.6 ms |

The tasks now also chunk and describe each file. [The decision](../decisions/file-series.md) has the limits.

## Executors

One node of 128 executors, and 60 sleeping tiles of 50 ms for each.

| | Default blocks | A block per tile |
| --- | --- | --- |
| Before, loaded | 11 to 22% busy | 48 to 57% |
| Each task's temporaries are estimated once, loaded | 37 to 41% | 71 to 81% |
| And longer subtasks, and bounded admission, loaded | 76 to 82% | 58 to 80% |
| After, with faster searches for a block and for a detached task | 88 to 90% | 87 to 90% |

This is just short of the target of 90%. The loaded rows differ in load too, so only their large steps mean something.

- Each issue estimated the temporaries of all 128 running subtasks again.
- A subtask takes the node up to 1 ms, and lasted 50 to 100 ms. It now lasts up to 4 ms per executor, and shrinks with the
  node's remaining work. Nodes of up to 25 executors are unchanged.
- The node admitted up to 8,192 tasks before it issued the first. It now pauses at 256 ready tasks, or two per executor,
  except in a launch that frees its inputs.

With 15 tiles each, too few for a split, the old code had 85 to 93% and 75 to 79%. What remains is probably the moment
at which all 128 blocks stop to be split, and 0.25 ms of the node's thread per task.

## Shuffle

2 GB into 32 blocks of 64 MB between nodes that count as separate hosts. A fan-in of 700 gives fragments of 91 KB, as at 30 TB.
No code was changed.

| Nodes | Fan-in | Seconds | CPU-seconds | Of these, in the daemons |
| --- | --- | --- | --- | --- |
| 8 | 16 | 0.23 to 0.32 | 5.0 to 5.9 | 0.25 to 0.31 |
| 8 | 700 | 0.31 to 0.33 | 6.3 to 6.6 | 1.40 to 1.55 |
| 3 | 16 | 0.16 to 0.18 | 3.1 to 3.2 | 0.10 to 0.12 |
| 3 | 700 | 0.27 to 0.28 | 3.3 to 3.8 | 0.59 to 0.62 |

By the medians, 700 costs 1.14x the CPU time, and 1.3x and 1.6x the wall time. A fragment takes the daemons about 55 us with 8
nodes. That is one thread, so a node would receive at most about 1.7 GB/s of such fragments, whatever its cores: a minute for the
1.1 million of 30 TB. Here four blocks of a node share each lease, which would be rare among 600 nodes, so this is a lower bound.

The profile of the daemon is flat. Neither remedy was built:

| Option | Why not |
| --- | --- |
| Merge the fragments of a pair of nodes | The 700 sources of a block lie on about as many nodes, so only fragments of different tasks could be merged. That needs another protocol |
| A third step, with a fan-in of 78 | 700 is already the fan-in of two steps. A third sends half as many bytes again, and holds another copy |

## Blocks

Three functions and a sum on 470,000 blocks of 8 elements, on 16 nodes, of which one is killed at 70% of the time.

| | Seconds | CPU-seconds of the cluster | Of the client |
| --- | --- | --- | --- |
| Undisturbed | 78.0 | 1,966 | 14.3 |
| Killed | 76.4 | 2,208 | 2.8 |

A kill cannot save time, and the client's 14.3 s are unexplained, so 1.12x in CPU time is the better figure. The replay was
restricted, but took two epochs and repeated 479,000 tasks: a running launch resumes only tasks of at least 2 ms.

`ReplayPlanner` gave up at 50,000 blocks, because the I/O thread sends no heartbeat while it plans. It now yields after 5,000 blocks,
and its loops over all blocks of a stage use NumPy. A thread would have made the simulator nondeterministic. Following two stages
of 470,000 missing blocks took 29 CPU-seconds in 191 slices, loaded. The median slice took 0.13 s and the longest 2.4 s, against a
`driver_timeout` of 10 s.

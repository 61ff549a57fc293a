# The executor's cost per task and per tile

All times are from a quiet virtual machine, with 4 nodes of 4 executors on 16 of its 32 cores.

## Where the time goes

A task of T3 is 256 tiles of 8 kB. Alone and in the cache it takes 1.06 ms, half of which is the user's function. With all 16
executors running it takes 2.6 to 2.8 ms of CPU. The first guess was the interpreter, but the machine is bound by memory: with 16
processes, a copy takes 0.29 ns per byte and a hash 0.19 ns. In T1, `memmove` had 39% of the executors' samples.

Without runahead a launch of T3 took 8 to 10 ms, and its slowest task 6 to 8 ms, although no task needed 3 ms of CPU. Pinning each
executor to a core removed most of the gap, so woken executors were queueing on one core.

## Changes

| Change | Alone | Kept |
| --- | --- | --- |
| Pin executors to cores | T3 without runahead: 216 and 229 ms to 138 and 150 ms | No: nodes that share a host, or a host with other work, would need to agree on cores |
| Poll for 1 ms after a task, yielding the core | The same: 149 and 155 ms | No |
| Poll for 4 ms | The same: 141 and 124 ms. With runahead: 135 to 119 ms. Deferred: unchanged | Yes, while the gaps between tasks are under 10 ms and there is more than one core |
| Copy a tile's short rows as single elements | Rows of 112 bytes: 0.38 to 0.27 ns per byte out of the block, and 0.55 to 0.31 into it | Yes |
| Transpose a whole row of tiles at once | 0.47 ns per byte out of the block, 0.27 into it | No |
| Blocks that are two tiles wide | 0.22 and 0.31 ns per byte | No: a small gain, and the rechunk would get the short rows |
| Hash a result in pieces of 128 kB while it is copied | Not measured by itself. The separate pass had 5 to 7% of the executors' samples | Yes |
| Do not copy the tiles of the operand that only places the blocks of `map_overlap` | Not measured by itself. It removes one strided pass | Yes |
| No Python call per small tile | Within the noise of a shared machine | Yes |

## T3 is still slower than before

On a shared machine at a load of 20 to 35, the executors need 1.1 to 1.4 CPU-seconds for T3 without polling, against 0.8 to
0.9 at commit 7cd7d75. The additional samples are in the interpreter. The first guess, three calls per tile, was wrong: removing
them changed nothing measurable. A profile shows no dominant function. The likely cause is the code that runs once per
task (about 230 calls, for the checks of reproducibility, files and modules), which takes 0.17 ms in a loop but starts with
cold caches after 4 MB of tiles. The next step is to skip those checks for a function whose bytecode can reach no state.

## The first run

In the slow first run of T1 on a new virtual machine (3.5 s against 1.6 s), clearing new pages had half of the executors'
samples, and the whole interpreter 7%, so imports are not the cause. On a machine that had touched its memory before, the
first run took 1.5 s.

## Against commit 7cd7d75

Three alternating runs on the quiet machine, in seconds. Polling is part of the CPU time of the runs, which rose from 48 to 78 s.

| Work | 7cd7d75 | Now |
| --- | --- | --- |
| T3, precise | 0.110, 0.109, 0.108 | 0.107, 0.114, 0.114 |
| T3, `commit_interval=0` | 0.208, 0.196, 0.187 | 0.212, 0.218, 0.214 |
| T3, deferred | 0.097, 0.091, 0.094 | 0.108, 0.102, 0.096 |
| `precision_cost --nodes 8 --workload short`, precise | 0.49, 0.51, 0.49 | 0.57, 0.56, 0.58 |
| The same, deferred | 0.39, 0.37, 0.37 | 0.51, 0.51, 0.50 |

## Calls per small launch, against release 0.1

**Without fusion (`../decisions/launch-fusion.md`), T5 and T6 remain below release 0.1.** These are Python calls per launch from cProfile, over 600 launches with 8 tiles per
node, on one core so that no executor polls. CPU time on the shared host varied twofold between equal runs.

| Loop | Role | 7cd7d75 | Before | After |
| --- | --- | --- | --- | --- |
| T6: a changing argument, deferred | Caller | 462 | 1,065 | 666 |
| | Executor | 283 | 1,501 | 633 |
| | Node | 227 | 440 | 367 |
| T5: a stateless function | Caller | 386 | 546 | 564 |
| | Executor | 117 | 192 | 173 |

| Change | Its own gain in calls, in T6 |
| --- | --- |
| The adapter of a function with further arguments has a cache key, and its numbers travel beside the cached pickle | About 400 in the caller and 320 in an executor |
| An executor compares a function's state by key, and pickles only a function that has none | 540 |
| A node skips resumption, migration, expected digests and splitting when none applies | 10 to 70, depending on how many launches share a packet |
| An executor examines its heap after each 2 ms of tasks, not after each task | A collection and a `pread` in 40% of the tasks on the loaded host |

On a 32-core virtual machine, alternating three times, and without the second change: 200 nodes committed 113,000 to 124,000
tasks/s against 143,000 to 254,000 in 7cd7d75. 400 short launches took 2.6 to 3.0 s blocking, 1.2 to 1.4 s with runahead and
0.65 to 0.70 s deferred, against 1.39, 1.01 and 0.51 s in the one run of 7cd7d75 that did not wait for its host's CPUs.
T3 took 0.110 to 0.179 s against 0.110 to 0.160 s.

Wrong guesses:

- More system calls. `strace` counts about 7 per task in a node and 7 in an executor, in both versions.
- Polling takes the cores from the nodes: that benchmark used 1.7 times the CPU of 7cd7d75. The commit "Poll for tasks only on
  a machine that has the cores for it" disables it above 1.5 processes per core. On the shared host, 24 nodes on 4 cores went
  from 13,800-16,500 to 15,300-17,100 tasks/s (7cd7d75: 21,400-23,800), but 8 nodes on 8 cores took 0.86-1.10 s instead of
  0.75-0.95 s with runahead. It was reverted. It has not been measured on quiet cores, where it may still pay.

What remains of a node's increase is spread over about 150 functions of one or two calls each. A large gain needs fewer
events per task: sending an executor its next task before the last has ended, or one task for consecutive launches.

## Polling on a crowded host

T5 without fusion, on 48 nodes and 8 quiet cores, in 1,000 tasks/s. Each row is one series of alternating runs. The adaptive rule, in the
commit "Stop polling for tasks while other processes need the core", pauses for 20 times the length of any yield that took more than 1 ms.

| Series | Always poll | Adaptive | Never poll | 7cd7d75 |
| --- | --- | --- | --- | --- |
| 1 | 30, 34 | 53, 59 | 38, 60 | 55, 55 |
| 2, after later changes to the nodes | 38, 29, 28 | 39, 29, 32 | | 56, 50, 56 |
| 3, without the nodes' short time slice | 38, 31, 32 | 38, 39, 41 | | |
| 3, with it | | 41, 36, 36 | 53, 44, 45 | |

So polling explains about half of the loss, and the adaptive rule recovers an uncertain part of that. With enough cores the order is
the reverse. T6's blocking variant on 8 nodes and 32 cores took 1.19 s (always), 1.37 s (adaptive) and 1.66 s (never), in one run each.
On 6 nodes and 8 cores it took 2.1 and 2.2 s (always) against 2.7 and 2.3 s (adaptive). The adaptive rule was reverted.

In an unfused task of T6, the two comparisons of the function's state take 22% of the executor's time, because each new number makes
a new pickle. The check of installed code takes 6%, in 12 calls of `stat`.

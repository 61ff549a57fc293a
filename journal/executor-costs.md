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

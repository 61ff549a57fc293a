# Blocks, fusion and the other mechanisms, each by itself

Launches of user functions have since been [fused](launch-fusion.md) too. Of what is listed as not built, block counts now follow measured cost
([small-launches.md](small-launches.md)), tasks are stolen ([reuse.md](reuse.md)) and slow links are compressed ([bulk-transfer.md](bulk-transfer.md)).

## Problem

A task costs a node about 100 to 250 µs of Python however small it is, and a 32 x 32 tile costs 2 to 7 µs of work.
Scheduling tiles would make the runtime the bottleneck by a factor of 30.

## Decision

The unit of storage, transfer and issue is a block of whole tiles, about one per core. Tiles remain the unit that user
functions see and that errors name. A built-in kernel runs once per block, and again tile by tile only if it fails.

## What each mechanism gains

`python -m benchmarks.ablation --cores 8`, on an otherwise idle 8-core virtual machine: 4 nodes, three alternating
runs, median and range in milliseconds.

| Mechanism | Workload | On | Off | Gain |
| --- | --- | --- | --- | --- |
| Blocks | 20 user functions on 4,096 tiles | 122 (122 to 133) | 4,686 (4,283 to 5,107) | 38x |
| Blocks | Three ufuncs and a sum on 4,096 tiles | 11 (10 to 12) | 336 (319 to 337) | 31x |
| Batching, with the fusion that it allows | 2,000 small additions | 164 (149 to 174) | 540 (521 to 652) | 3.3x |
| Leases on shared memory, against sockets | `x + x.T`, 512 MiB | 103 (102 to 104) | 270 (259 to 282) | 2.6x |
| Fusion | Three ufuncs and a sum, 512 MiB | 36 (34 to 44) | 68 (60 to 82) | 1.9x |
| Group commit, against a commit per launch | 20 user functions | 138 (138 to 154) | 213 (200 to 219) | 1.5x |
| Routing small launches | 2,000 small additions | 181 (154 to 265) | 164 (158 to 181) | None at 4 nodes |

Routing stays because without it every node decodes every small launch, which is not measurable at 4 nodes. Its gain
on a large cluster has not been measured.

## What did not help

- **Smaller blocks**, for cache locality and balance. The main job (T1, 16 cores, busy host, two runs each) took 1.87
  and 1.95 s with at most 2^23 elements per block, 1.91 and 2.00 s with 2^22, and 2.37 and 2.53 s with 2^21. With 2^24
  it took 2.2 s, under more load.
- **Blocks that are one tile wide**, so that a tile's rows are contiguous. Alone, the user function fell from 0.69 to
  0.37 s per GB. In the job every other step paid for the short rows and the 104 blocks: 2.74 and 3.00 s.
- **Copying each strided tile** before the call: 6.3 µs per 32 x 32 tile either way. Transposing a row of tiles at once
  took 13.6 µs. Contiguous tiles take 3.8 µs.
- **Keeping idle cores awake.** We guessed that wake-ups explained why a 16-tile launch takes 2 to 4 ms. Spinning at idle
  priority changed nothing (4.6 against 4.1 ms). The cause is cold caches on a shared host: 49 µs of Python took 190 µs
  after a 1 ms sleep, and as long after 3 ms of spinning.
- **Spacing periodic commits by their cost.** On one host T1 did not move: 1.48 s (1.42 to 1.62) against 1.49 s (1.33
  to 1.72). It stays for slow networks, where a copy takes longer than the interval; that gain has not been isolated.

## Smaller changes

- Killing the executor of a squashed task cost its heap and page tables in every run of the main job. Tasks now stop
  between tiles, and are killed only if they do not. T1 on 8 cores: 1.86 to 2.10 s before, 1.78 to 1.83 s after.
- Structs in place of named tuples, and no `getcwd` for safe launches, took the driver's best time per safe launch from
  57 to 32 µs. The profile is flat after that; the rest would need a cache of whole lowered operations.

## Not built

- **Choosing the block count from a function's measured cost.** It would run a cheap 16-tile launch on one core, and
  is the likely way to meet T4. But a function whose cost depends on its data would then run serially once, and the
  driver and its runahead fork would plan differently.
- **Stealing by the backup holder, and backup tasks for a slow node.** A backup has only committed inputs, so it could
  steal only the first launch after a cut. Runahead already brings uneven loads within 1% of deferred mode.
- **Compression on slow links.** Floating-point fields compress poorly, and the test machines' links were limited by
  their CPUs.

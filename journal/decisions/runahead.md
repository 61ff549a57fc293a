# When to run ahead, and how far

**Problem.** Precise mode puts a barrier after every fallible launch. With log-normal task times (sigma 1) on 32 nodes,
40 launches took 2.31 s against 0.93 s in deferred mode. Runahead removes the barrier, but a fork costs 15 to 100 ms
(`journal/decisions/confined-fork.md`), and must not slow a program that it cannot help.

All figures come from a 32-core virtual machine shared with other work, at load averages of 30 to 80. Differences of a
few percent are within its noise. Ratios are medians of paired, alternating runs, with the range in parentheses.

## Policy

| Design | Result |
| --- | --- |
| Fork in every wait | Not measured: 15 ms against launches of a few ms |
| One budget for fruitless forks, refilled by 2% of waiting | Rejected on paper: the first five steps of the main job would spend it just before the loop that gains |
| Per line, remember the waiting that followed it before the next sync point; without history, fork after 10 fork costs | Main job 1.68 s against 1.60 s without runahead (5 runs). The loop gained 0.07 s, but of the 3 or 4 forks, a trace showed two starting just before their wait ended |
| The same, with 32 fork costs, or 2 if the bytecode shows a `for` loop | Chosen. Main job 1.38 s against 1.52 s, with 1 or 2 forks |

The last two changes were made together and were not measured separately. `while` loops do not count, because the usual
one is a retry around a launch that is expected to fail.

Main job, 480 x 721 x 720 on 16 executors, median seconds of 11 runs (range):

| Tiles | Step 6, off | Step 6, on | Job, off | Job, on |
| --- | --- | --- | --- | --- |
| 128 x 128 | 0.399 | 0.287 | 1.52 (1.13 to 1.81) | 1.38 (1.07 to 1.87) |
| 16 x 16 | 0.443 | 0.411 | 1.67 (1.42 to 1.94) | 1.58 (1.25 to 1.77) |

With small tiles a block averages over a hundred task times, so little imbalance is left to hide.

## Changes measured one at a time

- **Backoff after a misprediction.** With a factor of 8, as for any fruitless fork, a loop whose every prediction is wrong
  forked 2 or 3 times and took 1.068 (1.046 to 1.082) of the time without runahead. The wrong guess was that the fork is
  the cost: wrong tasks also hold executors until they end or are killed. With a factor of 128 there is one fork, and the
  ratio is 1.020 (1.005 to 1.074).
- **Huge pages.** Estimating 20 ms per GB gave 108 ms for 5 GiB of NumPy data, whose fork really took about 22 ms. The
  fork came 5 to 7 launches late, and runahead took 1.19 (1.12 to 1.35) of deferred mode's time. The process's fault count
  bounds its number of small pages; with that estimate the ratio is 1.06 (0.94 to 1.11).
- **Copy-on-write.** A loop that rewrites a 2 GiB local array between launches took 4.4 to 4.8 s without runahead and
  7.1 to 8.3 s with it. Ending the fork once either process has taken 16,384 page faults gives 4.5 to 4.6 s.
- **Uploads.** They stopped three of the main job's four forks. Predicting them raised its hits from 12 to 14, with no
  measurable change in time; it matters for loops that upload in each iteration.

## Result

`python -m benchmarks.precision_cost`, runahead's time as a fraction of the other variant's:

| Workload | Of blocking | Of safe launches alone | Of deferred |
| --- | --- | --- | --- |
| Uniform | 0.84 | 0.83 (0.78 to 0.84) | 1.03 (1.01 to 1.05) |
| Log-normal | 0.42 | 0.42 (0.36 to 0.45) | 1.01 (0.97 to 1.03) |
| Log-normal with safe launches | 0.32 | 0.48 (0.44 to 0.51) | 1.04 (0.95 to 1.14) |
| Short launches | 0.49 | 0.55 (0.39 to 0.61) | 1.86 (1.49 to 2.35) |
| A read after every launch | 1.01 | 1.00 (0.94 to 1.08) | 1.05 (0.91 to 1.10) |
| Every prediction wrong | 1.02 | 1.02 (1.01 to 1.07) | 2.48 (2.34 to 2.66) |
| Uniform, 5 GiB heap | 0.71 | 0.73 (0.71 to 0.76) | 1.04 (0.94 to 1.06) |
| Log-normal, 5 GiB heap | 0.47 | 0.48 (0.38 to 0.49) | 1.06 (0.94 to 1.11) |
| Every prediction wrong, 5 GiB heap | 1.03 | 1.033 (1.003 to 1.036) | 2.36 (2.33 to 2.88) |

The last row misses the limit of 3%. The loss is one fork and one squash, about 80 ms, in a loop of 2.3 s. Holding back
the first prediction until it has matched would avoid the squash, but would cost every loop one more barrier.

In seconds, for 40 dependent launches of 128 sleeping tasks (4 ms mean) on 32 local nodes: medians of 5 alternating runs, on
32 AMD EPYC cores shared with other work (load average 30 to 80). `--heap-gib 5` sets the driver's heap.

| Task times | Blocking | Safe launches alone | Runahead | Deferred |
| --- | --- | --- | --- | --- |
| Uniform | 0.93 | 0.94 | 0.78 | 0.76 |
| Log-normal, 4 safe launches per step | 4.39 | 3.09 | 1.47 | 1.38 |
| A read after every launch | 3.52 | 3.51 | 3.55 | 3.41 |
| Every prediction wrong | 2.58 | 2.51 | 2.63 | 1.06 |
| Uniform, 5 GiB driver heap | 1.29 | 1.28 | 0.92 | 0.91 |
| Log-normal, 5 GiB driver heap | 2.50 | 2.44 | 1.14 | 1.07 |
| Every prediction wrong, 5 GiB driver heap | 2.31 | 2.32 | 2.40 | 0.95 |

## A wrong answer that the first design allowed

The fork first discarded writes to inherited files and gave small shared mappings a private copy, in order to get further.
But if the program writes a parameter file and the next task reads it, the prediction runs on the old contents, matches
byte for byte, and is adopted. Now every write stops the fork, except console output, log records and semaphores. So does
`Thread.join` or `is_alive`, because in a fork the thread that would write the file seems to have finished.

One case remains, and the manual states it: a write that the real program makes and the fork skips, because they branch
differently on the clock, followed by an identical launch that reads the file. Closing it needs executors to report
which tasks read files.

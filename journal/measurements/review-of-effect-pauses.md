# Review of effect pauses, refill timeouts, stolen reductions and queued launches

Local clusters had three or four nodes on four cores of a loaded machine.

## The pause of side effects

The review found [a loss of data and a repetition of effects](../bugs/voluntary-epochs-repeat-effects.md). These trials ran with both fixed.

| Simulated trial | Result |
| --- | --- |
| A leader's death during a join or a drain, 20 seeds | No effect repeated |
| Five queued launches in deferred mode with a join and a drain, 20 seeds | No effect repeated |
| A join after an unsynced launch with `commit_interval=1000`, 8 seeds | It took under 2 s, and repeated no effect |
| Random joins, drains, kills, slow hosts, task errors and cancellations, 300 seeds | No hang, and no pause remained. 16 seeds first exceeded a limit of 150 s for the whole run, and ended under one of 1,500 s per launch |

On real processes, a node was drained and another then joined. A read-only client was attached, and then read the right values. Each join took 0.2 s.

| The writing client | Drain, s | Tiles that ran again |
| --- | --- | --- |
| Holds the GIL for 16 s | 8.9 | 0 |
| Runs a loop of launches of 5 s with effects | 9.0 | 0 |
| Runs one such launch of 16 s | 12.3 | 1 of 3, twice |
| Gets SIGSTOP during that launch | 12.0 | 3 of 3 |
| Is killed during that launch | 2.4 | 0 |

Repetitions beyond the timeout of 10 s are [documented](../../docs/operations/failures.md#side-effects-and-changes-of-membership).

### A second review, of the two fixes

| Simulated trial during launches with effects | Result |
| --- | --- |
| Queued writes between the launches, a drain, and the node's kill, 20 cases | The right values, no repeated effect, and no pause remained |
| The draining node is killed while it waits, 10 seeds | No pause remained |
| A join times out, and a second one falls into the next launch, 10 seeds | It waited again, and no effect repeated |
| Two drains up to 6 s apart, 10 seeds | One repeated two tiles of a launch that took over 10 s, as documented |
| Two nodes wait to join, and two of three members get SIGTERM, 10 seeds | The right values |
| The same, and all three get SIGTERM | **Committed arrays were lost in 10 of 10 seeds.** The leader stopped the members before it admitted the join. It now admits the join first |

## The timeout of a refill

In the simulator, three arrays whose blocks took 280 s each were refilled in 840 s, in 6 of 6 seeds. At 320 s per block, all 6 raised `DataLostError`.
That has a row in the known issues. No source is discarded: after two timeouts and a recovery of the store, the next use succeeded in 20 of 20 cases. The choice of the evicted end of a link was read, and its 60 seeds were run again.

## Stolen reductions over scratch

A float32 array of 118 MB was in scratch, and the executors of one node were stopped for 99% of the time. The default thresholds moved few blocks, so the last two runs,
one in each mode, set them to 0. They stole about 1,900 tiles.

- Eleven operations, including a median, quantiles, a histogram and points, were bitwise equal to their results without the slow node. An in-place sum was never stolen.
- A division by zero in two tiles named the first tile and its line in 16 of 16 runs, and the warnings were the same.
- After 16 kills of the slow node or of another one, every value was bitwise equal. Tiles were stolen in 11 of these rounds.

## Launches that queue beside a block

With a window of 203 MB and results of 24 MB, these finished with the right values: a chain of 80 launches, 60 uploads, 100 live results, 6,000 writes,
150 selections of 500,000 points, and a chain during a node's death. The window's peak was 192 MB. The client's peak was 127 MB after the chain and 588 MB
after 1.4 GB of uploads, and did not grow afterwards.

54 further seeds of `tests/simulation/cached_stencils.py` passed.

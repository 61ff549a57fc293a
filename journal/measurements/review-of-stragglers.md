# Review of backup tasks and demotion

Local clusters of 3 to 16 nodes with one executor each. A slow host ran at a twentieth of its speed, by SIGSTOP. Values were compared with NumPy.

## Faults found

| Fault | Repair |
| --- | --- |
| Shards moved back and forth, which made a job on 467 machines slower | [Moves wait until they pay off](../decisions/stragglers.md#moving-shards-only-when-it-pays-off) |
| A slow host's demotion repeated its running task with side effects: one file of 160 was appended to twice, without a crash | A move for speed waits until no such task has run for 5 s. The leader knows that from heartbeats, so an effect that starts within a second of a move can still repeat, as in a drain. A loop of such launches keeps its slow host |
| Two arrays of 126 MB fitted on four nodes, but the second raised `ClusterMemoryError` after a demotion | Before it refuses a result that all members could hold, the client asks for the shards to return. If a node lacks them for another cause, the error comes 10 s later, once per epoch |

## No fault found

One run each:

- 80 launches, precise and deferred, in which a random host slept for 0.22 to 0.6 s and up to three tiles raised. 38 backups started and 33 won. Values, the error's tile and printed text were right.
- An undeclared effect in a blocked task happened once. So did each of 1,200 printed lines with a slow host.
- Right after a demotion and 3 s later: the loss of that node, or of another. Later only: two losses in turn, a drain of it, a drain of two others, a join, the leader's loss, and a restart with durable arrays.
- Two slow hosts of eight.
- A demotion between checkpoints of a rechunked archive, with scratch and a capacity of 0.25, 1.5 and 3 times the archive.

Bounded stealing was exercised only as part of these runs, not over a slow link.

## Changed tests

| Change | Finding |
| --- | --- |
| `test_killed_executors.py` has a cluster per test | As strict: no assertion changed, and a demoted host would run no task to kill. It also passes with one shared cluster |
| The killed-transfers test moved to `test_unhealthy_hosts.py` | The same workload and assertion, without the xfail |
| `test_scenario` needs no recovery in `stragglers` | The scenario is new, and must have 20 winning backups instead. No older scenario lost a condition |

The new policy changed three cases of `test_host_health.py`. A recovered node of 200 no longer gets its shards back under load, so a test of the return in an idle cluster of 100
replaces that case. The growth of demotions is checked on three busy nodes, where a return pays off within the minimum time. The node with stuck executors stays so for 120 s instead of 100, for the same reason.

## Effects during a demotion

A second review reproduced the remaining repetition in the simulator: three hosts, one 20 times slower, and a launch with effects after a loop without them.
Of 16 delays from 1 to 4.75 s, one ran all 12 tiles twice, also those of the healthy hosts. The other 15 ran each once.

That demotion was for hung tasks, which a slow host's tasks also count as. The pause of 5 s does not apply to that cause, and cannot simply be
extended to it, because a host that kills tasks with effects must still lose its shards.

P10 lets a join or a drain repeat unfinished work, and the guide lets a move of shards repeat effects. But the guide of release 0.4 named only a crash, and
no operator requests a demotion. So the changelog has an upgrade step, and the case has a strict xfail. A sound repair needs a new exchange: before the epoch, the
client confirms that no launch with effects runs, and starts none.

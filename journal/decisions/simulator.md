# The whole-system simulator

## Problem

Tests on real processes kill a node at a few dozen moments. The bugs that matter need one particular message to be
lost, or two events to fall within a millisecond. The state machines read no socket, clock or random source, so one
seeded event loop can drive all of them.

## Design

`tests/simulation/system.py` runs the production `NodeMachine`, `Coordinator`, `DriverCore`, `Session`, `TaskRunner`
and array library. Only the network, the clock, the block store and the executor processes are simulated.

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| How does a blocking program share a thread with the cluster? | `Backend.wait_until` runs events. `post_call` also lets time pass at random, and the session's lock refuses the I/O thread while it is held | A thread for the program: not deterministic |
| What is the right value of a non-deterministic function? | Every operation is linear, and each dispatch adds its own nonce. The model carries one coefficient per unknown nonce. The first read fixes it, so tiles from two dispatches, or a value that changes after it was read, match nothing | Asking the driver which dispatch committed: that trusts the code under test |
| How are predictions made without `fork`? | The next steps run in a copy of the `Session`, sometimes with one step altered, and their descriptors arrive after random delays | Hand-made descriptors: they would never be adopted |
| How do arrays of 400 bytes reach leases, fragments and flow control? | Each seed scales the size limits down | Large arrays: too slow |
| What may be lost? | Four profiles. One fault at a time: nothing, and no `ClusterError`. Overlapping faults that destroy nothing: nothing. Overlapping crashes: nothing saved by a durable sync. Wiped, corrupt and full disks: anything, but never a wrong value | One profile: it can demand only the weakest promise |

Besides the model, every run checks that all copies of a key are equal, that no task reads recycled memory, that a
cut is proposed only with two copies on two hosts, the window bounds, progress, and at the end that redundancy is
restored and no block, pin, lease, transfer or launch remains. The garbage collector is off during a run, so that
arrays are dropped at the same moment each time. Traces were identical under different `PYTHONHASHSEED` values and
different preceding seeds.

## Bugs found

Seeds are those of the simulator at the time. Any change to the random stream renumbers them, so the lasting
regression test is the bug planted again (`planted_bugs.py`) with a scenario that makes it frequent.

| Bug | Effect | Found by | Fix |
| --- | --- | --- | --- |
| After a link failure, the next message of the same epoch opened a new connection | A watermark overtook a lost `Dispatch` or fault: **a failing launch returned as successful**, output was lost, or a node raised `KeyError` | 224; 2087, 2583, 1721 once single messages were dropped | `EpochNetwork` sends nothing more to that peer in the epoch |
| Repair left durable versions in memory, and the former holder then deleted its file | **Data confirmed by `sync(durable=True)` was on one disk, or none** | Reading; then 114 of 2,500 seeds | A shard counts as repaired only once those blocks are synced |
| The store dropped a segment whose corruption a write found, and told nobody | `ClusterMemoryError` from one corrupt file, or a hang | 15, 822 | The store's loss handler requests an epoch |
| A task counted on a former holder's copy, which `ShardsReleased` then discarded | Hang | Reading; then 757 | Only holders read locally |
| Ctrl-C during a rollback | Arrays were rolled back, and the task error was never reported | 143, 269, 1186 | The fault is recorded first, and the interrupt is raised from it |
| A rollback with only drops in the window named no launch | Later launches were discarded, and the error said that they stood | Reading; 5 of 200 seeds of `no_members` | The first discarded launch becomes the rollback point |
| An interrupt cleared a pending rollback to the last cut | Older drops were undone unnoticed, so arrays leaked | Reading only | Only a task fault is cleared |
| The timeout began after 20 epochs, and never fired while a cut was copying | Under a lasting partition a call waited over 150 s, with no bound | 7 of 100 seeds of `lasting_partition` | Give up at an epoch change, after 8 failures and `recovery_timeout` |
| A block that did not fit during repair counted as lost for the rest of the epoch | `DataLostError` although a copy existed | Reading; 122 of `full_disk` | Retry after 5 s |
| `unpublish` waited for the register to die, and a traceback kept it alive | The name came back for the next client | 404 | Drop it explicitly |
| `Fault.inputs` could read a version that was freed meanwhile | Hang | Reading only | The read ends with `DiscardedArrayError` |

## Wrong guesses

- Resetting a random link was expected to cover message loss. It almost never hit a message in flight: the gap bug
  appeared in 3 of 6,000 seeds, and only as a `KeyError`. Dropping the n-th next data message gave 8 of 3,000,
  including the wrong answer.
- Omitting the epoch check of leases, or of the driver, was detected in 0 of 500 seeds. Views arrived everywhere at
  almost the same time, and garbage computed in an old epoch is discarded anyway. It took a fault that delays one
  process's view, and a direct check of each task's inputs.
- Three reports were errors of the simulator: an exception stored by a dead node kept the program's arrays alive
  (both run on one stack), the cluster counted as healthy before a broken connection had been noticed, and an
  interrupted launch counted toward the window before its cancellation had arrived.

## Planted bugs

`python -m tests.simulation.planted_bugs SEED_COUNT` measures these.

| Bug | Scenario | Seeds that detect it |
| --- | --- | --- |
| Commit with one copy | mixed | 500 of 500 |
| No epoch check in the node | mixed | 23 of 500 |
| No epoch check in the driver | `staggered_epoch` | 12 of 200 (mixed: 1 of 500) |
| No epoch check of a lease | `staggered_epoch` | 6 of 200 (mixed: 2 of 500) |
| Report the first error to arrive | mixed | 105 of 500 |
| Free a version before its cut commits | mixed | 18 of 500 |
| Ignore the release of a lease | mixed | 178 of 500 |
| Adopt a wrong prediction | mixed | 30 of 500 |
| Send after a link failure | `lost_message` | 12 of 200 (mixed: 2 of 500) |
| Ignore corruption that a write finds | `corrupt_segment` | 39 of 200 |
| Repair into memory only | `moving_shards` | 62 of 200 |
| Forget launches after a rollback of drops | `no_members` | 5 of 200 |
| Never retry a repair | `full_disk` | 2 of 200 |
| Read a former holder's copy | `released_shards` | 1 of 300 |

## Cost and limits

15,000 mixed seeds took 944 CPU-seconds on a busy machine (16 seeds per core-second) with no violation. They held
36,180 recoveries, 4,061 killed drivers, 16,673 task errors, 10,258 interrupts and 14,346 adopted launches.

Not simulated: the real store, transport, executor pool and fork; file sources and writers; `Session.close`; two
drivers at once; replica counts other than 2; and interrupts anywhere but in a wait. A tile that never ends can
still hide a lower failing tile of the same launch, if that one is in a later block that waits for the same core:
preemption compares the first tiles of blocks.

## The first 100,000 seeds

Two of 100,000 mixed seeds and three of 12,000 scenario seeds failed. None gave a wrong value.

- Seed 102 of `released_shards` was a bug. With a long `commit_interval`, six single failures in a row, which made nine epochs, each replayed the
  whole log, and the driver gave up with `NodeLostError` without ever having tried to commit. After five epochs without a
  commit, it now commits whatever has retired.
- Seeds 30411 and 32721, and two of `lasting_partition`, were errors of the checker. It declared the cluster healthy while
  an eviction caused by an earlier fault was proposed but not recorded, or while a link failure was still being
  reported. It now waits, under the same time limit, until neither is pending.

The first version of that fix restarted the count of failures at each forced commit, which lengthened the wait under a
lasting partition beyond the checker's limit in 7 of 1,500 seeds. A forced commit now lowers the count only to four.

At b0eecb0, 100,000 mixed seeds pass, as do 2,000 each of `lasting_partition` and `released_shards`. The 100,000 pass
again at a6b5929, with a further check that a replay stays within the window.

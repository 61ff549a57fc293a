# Who owes a published value its checkpoint

**Problem.** 26 scripts of black-box tests failed on clusters with `checkpoint=url`, and 16 of them lost a value whose `publish` had returned.
A first final checkpoint, without tests of its own, made 4 pass. The causes had one shape: a writer gave up, and at most a log said so.

**Invariant.** A published value is in the store, or a live process is obliged to write it, or the user has been told that it is not saved.

## One write

Every writer reads the catalog, then the last *commit*, and creates its manifest only if no other has appeared. It needs no copies of the
values and no new commit. Writers differ only in how they read: by tasks, through the driver's link, or like a read-only client.
So any number may run at once, and one that hangs can be abandoned. The session's lock is held only for the launch.
A displaced client reads a stale commit, which the order cannot show, so the manifest has the cut's number.

| Names that fail | Verdict |
| --- | --- |
| One launch per name | 1,500 names take 1,500 launches in every write |
| Release the lock between names | The checkpoint would mix two moments of the program |
| One launch, and halves of it after a failure | Chosen. An error whose `filename` is in the store ends the write at once. A name that has failed is retried with a doubling delay, and after the others at an end |

## The standby

| Option | Verdict |
| --- | --- |
| Attach, and guess whether the client returns | The old design. It displaced a disconnected client, and waited for ever for a killed one with a forked child |
| Attach without becoming `last_driver` | Not built. Its launch takes version ids and cut numbers that the returning client believes to be its own |
| Read like a read-only client | Chosen. One link limits it, so it still attaches at the cluster's end, and if the wall time would end its write |

The cost is that a killed client's large value is written at the speed of one link, and no longer by all nodes.

## The exit of a script

`threading._shutdown` precedes `atexit`, and from then on no `ThreadPoolExecutor` takes work.

| Option | Verdict |
| --- | --- |
| Run each pool's work inline | Covers directories, and is used for threads that outlive the main thread. asyncio resolves host names in a pool too, and Python 3.12 starts no thread in `atexit` |
| `threading._register_atexit` | Private, and runs before the program's other threads have ended |
| A new process that attaches and runs the routine | Chosen. It costs an interpreter's start, and only if something is pending. It lacks the client's setup functions |

## A killed owner

Jupyter kills a kernel 2.5 s after its request. The launcher now signals the standby and waits for it, whatever ends it. The signal is blocked
from before the `exec`, because the standby imports for over a second. That alone would still lose the value: the new kernel starts a cluster
within seconds, resumes the older checkpoint, and supersedes the final one. So the final writer renews an object in the store, and the
first `connect` of a cluster waits while it changes. The same object carries a failure that no process is left to receive.

## When `publish` raises

| Option | Verdict |
| --- | --- |
| At the first failure | One refused request would end a script |
| After one more interval | Doubles the documented bound |
| After 30 s of failures, or near the wall time after three attempts | Chosen. An unreadable name is raised once, so that the others can still be published |

A `publish` that has raised is recorded as unacknowledged. Otherwise the `close()` after the wall time would raise for the same value again.

## Measurements

Two nodes, 21 names, three alternating runs at a load average of 30 on 32 cores.

| | Before | After |
| --- | --- | --- |
| Median `publish` that writes nothing | 7.2, 10.5, 5.8 ms | 12.8, 8.3, 7.7 ms |
| `client.close()` with 128 MiB pending | 0.28, 0.28, 0.23 s | 0.38, 0.22, 0.21 s |
| `cluster.close()` afterwards | 1.5, 1.7, 1.5 s | 0.8, 0.7, 0.6 s |

A cluster without `checkpoint`, such as that of the main job, runs none of this code.

Four gaps that this design had left, with clocks and with stores that fail in part, have [their own entry](../bugs/checkpoint-stores-that-fail-in-part.md).

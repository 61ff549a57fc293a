# Running dask.delayed graphs on the nodes

With a client connected, `dask.delayed` graphs ran in the client's threads, on the login host, without any sign of it.

## The scheduler is opt-in

The first design, recorded below, replaced Dask's default and tried to hide that calls work on copies. Nine test programs showed lost
writes, other random numbers and false errors ([the bug](../bugs/delayed-default-scheduler.md)).

| Option | Verdict |
| --- | --- |
| Extend the mutation check to encodings, pandas' metadata, caches, properties, memmaps and generators | Each is one more detector. pyplot's figure, `memory://` and `os.environ` were already known to be next |
| Warn that a graph runs on copies | A warning fixes no lost write |
| Run on the nodes only for `scheduler="reorder"` | Chosen. The stack walk, the mutation check and the move to the client are deleted: 350 lines. This withdraws the default and the detection of changes |

The name is an entry of Dask's `named_schedulers`, so no function of Dask is patched. A graph with blocks of another collection still
runs in threads: with the scheduler in Dask's configuration, `dask.array.store` would otherwise write to copies of its targets.
Sending a shared result of over 896 MiB with each consumer was considered and not built: a thousand consumers would exhaust the client's memory, where the limit gives a clear error.

## Where to intercept (the first design)

| Option | Verdict |
| --- | --- |
| Set Dask's `scheduler` configuration | It would also take Dask arrays, and hide whether the user chose a scheduler |
| Replace `Delayed.__dask_scheduler__` | `dask.compute(delayed, array)` raises if the default schedulers differ |
| Patch `dask.base.get_scheduler`, and replace only its default | Chosen. Every explicit choice wins, and the patch ends with the client |

Which graphs stayed in the client was decided before any call ran.

- The first check used cloudpickle, and missed a lock in a user's module, which it pickles by reference. `CodePickler` follows those modules.
- Tuple keys were expected to identify every Dask array. Dask fuses an array of one block into a task with a string key.
- Chains are formed here, because Dask's fusion renames keys and hides which call failed.

## Calls that need the client's process (the first design)

The first version lost changes to arguments and globals silently, and ran a chain twice if its result was large or unpicklable.

| Option | Verdict |
| --- | --- |
| Compare whole pickles before and after a chain | A lazily loaded dataset changes its pickle, so ordinary graphs would be refused |
| Copy the changes back | Needs a merge of concurrent changes |
| Compare members by identity, and arrays by digest; fail the launch | Chosen. A failed launch prints nothing, and a confined one has had no effect, so the client can run the level. After an effect it raises |

Pickles of other libraries' objects are compared only in a confined task, where a false positive costs time but raises no error.
A result can hold an argument, or a view of one, that a later level changes. A confined chain therefore reports those parts, and its consumer
compares them. The chain stays pending, so the client repeats it on the originals. Comparing the whole result instead was built and rejected: it
refused a call that changes its own record beside an unchanged argument.
Each chain reads its array arguments twice more. The 64 MiB limit of `ro.map` does not apply: a result of 4 GiB arrived.

## Timings

Median of 3 in a Jupyter kernel, with 2 local nodes of 2 executors against 4 threads. The host had 32 cores and a load average of 40, so the figures are rough.

| Graph | Nodes | Dask's threads |
| --- | --- | --- |
| 10 increments and their sum | 35 ms | 3 ms |
| 5,000 increments and their sum | 4.2 s | 2.8 s |
| 32 pure-Python loops of about 0.1 s and their sum | 1.3 s | 3.0 s |
| A chain of 200 increments of an 8 MB array | 0.58 s | 0.55 s |

## Not built: keeping items that read files

In a retry of `ro.map`, an item that read a file [runs again](../../docs/internals/reuse.md#when-a-result-is-adopted). Adopting it needs the version of every
file that it read, including those opened by compiled libraries and those cached by an earlier item in the same executor.
The paths in the item are only a guess at that set, and a wrong guess gives a stale value. `return_exceptions=True` keeps
the finished results, so that the program can map the failed items alone.

# Executors share the processes that reach scratch in a bucket

## Problem

Each slot had a child that read scratch and a writer, and each imported s3fs. Once those were [counted](../bugs/store-clients-exceed-memory-limit.md), a node of 778 MB
with four executors ran one task at a time. On an idle machine the job up to the stations took 90 s instead of 42.

A client costs 58 MB and a second of CPU time: numcodecs 8, Zarr 17, botocore and aiohttp 18, and the client object 15.

## Options

| Option | Verdict |
| --- | --- |
| The node imports the libraries before it forks | It saves a third, and puts them into every function's process |
| Light processes that get signed templates from a short-lived helper | Each refresh and each retry needs a whole client, unannounced |
| End idle processes, and keep one per slot | Two readers and two writers remain, and each phase starts them again |
| **Relays of the node, and idle executors end** | Chosen |

## Decisions

**A node forks a relay when an executor first connects,** one per 180 MB of the share beside the arena. A large node therefore has one per slot, and no
interpreter lock is shared. Two relays on the node of 778 MB were slower than one: a stencil took 21 s instead of 18, in single runs.

**An executor sends its end of a socket pair before its first task, and closes the node's socket.** Only that first message has pickles, and only a writer's
channel may create objects. A function can thus do no more than with the former child. Bytes cross the socket: a shared window stayed resident, 16 MB per slot.

**An executor with setups keeps a child of its own,** because a setup may provide credentials or register a file system.

**A relay's death is a crash of the tasks that use it.** The node replaces the other executors of that relay before their next task.

**Idle executors end.** One that has read the archive, or a writer, ends after 2 s if another kind of task lacks memory. Without that, the climatology
ran 2.8 tasks instead of 3.8, and the stencil 2.1 instead of 2.9. Beside scratch, further executors for files start while memory is free.

## Wrong guesses

- The relays alone were expected to restore the speed. The rechunk still took 33 s instead of 12, and the stencil 23 instead of 17. Half of the free memory
  was kept for arriving blocks, also against the fixed memory of processes, so one upload ran at a time. The share also held one executor for files and not two.
- A relay held 175 MB, and the node exceeded its limit by 130 MB. Lower thresholds of `malloc` and `malloc_trim` changed nothing. fsspec caches a file
  system per thread, so each channel had its own client. Channels now share their stores.
- A writer without s3fs was counted as 20 MB, and has 32.

The tests are `tests/integration/stores/test_scratch_relays.py` and `tests/unit/test_store_clients.py`. The simulator has no object store.

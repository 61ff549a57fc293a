# Auditing retired observation, reuse and expressions

## Problem

[The first harness](../decisions/fault-harness.md) assumed that every value which reached the program was committed, and that a
recovery ran everything again. Both assumptions were removed. A wrong value can now hide in three new places: between an
observation and its commit, in a tile that is adopted instead of run, and in an expression whose file changes.

## Changes to the checkers

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What may a rollback undo? | Two marks per history: the last *committed* line, which nothing may undo, and the last *observed* line, which only a `ClusterError` or the driver's death may undo | One mark, as before: it rejects a legal `NodeLostError`, or accepts a silent change |
| What is the state after a `ClusterError`? | Exactly the one before the line that the error names | Any committed prefix, as before: it passed the bug in which an error named launch N and undid earlier ones |
| How is a rarely non-deterministic function made? | It returns the clock in quarter seconds, so that the runtime's immediate second run agrees and a later replay does not | Random numbers: the runtime detects them, and the digest check is never reached |
| When may a single crash raise `NodeLostError`? | Only while an uncommitted launch reads the clock or a changed file | Always: it would hide a false digest mismatch |
| How are reuse and stealing reached? | Real processes: 100 tiles of 60 ms. Simulator: the time thresholds are scaled per seed, and some arrays have one element per tile | Scaled thresholds alone: 75 seeds stole 1 to 3 tiles, and 14 to 44 with the small tiles |

Three rules of the simulator had been relaxed. Each is again as strict as at first, and no seed fails because of it:

| Rule | Now |
| --- | --- |
| The window check skipped interrupted launches | A second check counts them |
| A failing write through a view could name any tile | The exact tile and its slices are expected |
| 300 s more were allowed after the last fault, for a quarantine | Removed |

## Planted bugs

The simulator finds each of its planted bugs within the seeds that `make test` searches. On real processes, with six
histories of 10 s each:

| Bug | Histories that detect it |
| --- | --- |
| A task's file reads are ignored | 6 |
| An executor keeps a discarded task's state | 6 |
| A `ClusterError` undoes launches before the one that it names | 6 |
| The digest of a replay is not checked | 5 |
| An irreproducible launch is observed before its commit | 6 |

## What was found

| Finding | Found by |
| --- | --- |
| `persist()` returned before its commit. If the file was then deleted, one crash lost the array | A short program written against the manual's sentence "no longer depends on the file" |
| After two overlapping region writes, or one into a sparse store, a live array of that store could no longer be read | 4 of 150 random sequences of xarray writes, with an array opened after each write |
| A variable that had been added to a store on S3 was missing from the next `open_zarr` of the same process | The same sequences, against a mock server |
| A rollback printed the still unshown text of launches that it had just undone | One of 5,100 scenario seeds |
| After a deferred error, `fault.arrays` lost a rebound array that an old traceback had still held | One of 184 local histories |
| A node kept the large functions of every earlier epoch and client: 452 MiB after twelve clients, at `memory_limit="256MiB"` | The samples of a 20-minute soak, which grew by 0.2 MB per cycle |
| The driver kept the last launch of each of 256 functions: 381 MiB after 100 closures of 4 MB | One loop per kind of payload, after the previous finding |
| A failed task's `decimal` precision reached later tasks | One probe per kind of process state |
| A function of a user's module saw no `__subclasses__()`, and old values through `globals()` and `sys.modules` | 39 modules, each called in the driver and in a task |
| A store that was removed during a read raised `FileNotFoundError`, not `SourceChangedError` | 13 machines with a network file system, under a partition |

The fault campaigns found three of these. Most of the others needed no fault at all: a sentence of the manual and a
program that takes it literally, or a generator for one feature. The audit's own region writes had always spanned whole
rows. These found nothing:

- 2,500 random programs of up to 28 statements against NumPy, over files and stored arrays in six dtypes, with patches,
  views, shards and overwritten sources.
- 150 random sequences of NetCDF writes, with live arrays over one file and over several.
- 19 retries after a changed closure, module, file, halo, error state or working directory.
- 108 runs in which a node crashed during a slow launch of unseeded random numbers. Its consumers, its printed text, its
  effects and its written store always agreed.

## Results

At 086dabc, unless stated. The local runs shared a 32-core machine at load averages of 25 to 50.

| Run | Size | Violations |
| --- | --- | --- |
| Simulator | 100,000 mixed seeds and 500 for each of 17 scenarios. A seed takes 0.12 to 0.19 s of CPU | 0. All planted bugs are detected |
| `tests.audit.campaign --duration 12 --seed 22` | 184 histories, 48,174 statements, 9,678 verified reads, 504 node kills | 1, a harness bug (below) |
| 11 servers, a client and a file server on separate machines, profile `complete`, both modes | 6 histories, 7,966 statements, 1,434 verified reads | 0. The longest statement took 21 s |
| Soak of 30 minutes | 158 cycles, 234 node failures | None by its rule |
| After the two-step shuffle (7716362): the campaign with `--duration 8 --seed 23`, and new seeds | 184 histories, 44,439 statements; 20,000 seeds | 0 |

The machines had three fault schedules: single faults; overlapping partitions with 2% packet loss, slow disks and drains;
and a power loss of all servers, twice. Files were on MooseFS with its caches off. NFS and Lustre were not tested.

In the soak, blocks, descriptors and processes stayed level, and the consensus logs were compacted at 1 MiB each. From the
second quarter to the last, the memory of a node with its executors still rose from 165 to 168 MB, and the driver's from 132
to 136 MB. The causes are in memory-growth-in-the-soak.md.

## Wrong guesses and harness bugs

- To keep the array that an old traceback held, I first made the fault pin every live array. A pinned array's drop is then
  never logged, so the next fault lost it, and nine simulator tests failed. A garbage collection before the rollback costs up
  to 90 ms per deferred error, and does not cover a holder that is still reachable.
- The fault that kills the runahead process killed every child of the driver, and once hit the one that applies a writer's
  renames. The write raised `OSError` and left the old store. It now kills only forks.
- The soak passed with the node's leak, because it allowed 10% and 32 MB of growth. Only the series showed a straight line.
  Each cycle now sends a function of 2 MB, so that such a leak exceeds the allowance.
- A planted bug was once reported as a violation of P8, where its test expected P2. The error that it raised had also
  swallowed an older deferred error, which depends on timing. The checker now attributes that to P2.
- Two of 79,200 seeds failed through errors of the checker. It did not know the sources of a temporary that was recovered
  because its drop had not committed, nor that a `cancel()` which times out still takes effect.
- Two drivers on separate clusters once shared a directory and a seed, and overwrote each other's source files.
- One simulator seed in eight hung after a change to the front end's lock. The simulated fork, a shallow copy of the
  session, released its parent's lock. The product was not affected.

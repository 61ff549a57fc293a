# A fork of the driver that has no observable effect

**Problem.** Runahead continues the user's program in a copy of the driver. That copy runs arbitrary code which the
real program may never reach, so nothing that it does may be visible: no file, byte on a pipe, signal or store.

## How to fork

| Option | Result |
| --- | --- |
| `os.fork`, then install the filter in Python | Rejected, for three observed failures below |
| `clone` through ctypes, then confine in Python, then `PyOS_AfterFork_Child` | Rejected by reading the interpreter's source, not measured: if another thread has requested the GIL, the child's first bytecode hands it to a thread that does not exist |
| `clone` and the confinement as one sequence of C calls with no bytecode between them | Chosen |

Observed with `os.fork` (Python 3.11.7, NumPy 2.4.6), with a child that only calls `os._exit`:

1. Another thread held a `NamedTemporaryFile` in a `threading.local`. The child cleared that thread's state inside
   `os.fork`, ran the finalizer, and **deleted the parent's file** before any filter could exist.
2. Another thread multiplied matrices with `OPENBLAS_NUM_THREADS=4`. **The parent hung** on its first fork and was
   killed after 10 s. OpenBLAS registers a fork handler that shuts down its thread pool.
3. The user's `SIGCHLD` handler ran, and `os.wait()` returned the child.

A raw `clone` runs no handler in the parent, and with exit signal 0 the child is invisible to `SIGCHLD` and `wait`. The
sequence is `filter(None, map(operator.call, calls))`: the first non-zero result stops it, which in the parent is the
pid. The child goes on to replace descriptors, write-protect shared mappings, load the filter, and only then
reinitialize the interpreter. The price is that a lock which another thread held inside libc stays locked in the child,
and that a multi-threaded BLAS call there waits for threads that do not exist. Both are hangs of a prefetcher, which
a timer ends. The tests pass on 3.11.7, 3.12.1 and 3.13.0. aarch64 is supported by the tables but was not run.

## What a filter cannot see

- **Paths.** Opening a FIFO for reading is an effect, and looks like opening a file. Denying every `open` would stop
  the child at the first import or configuration file. A supervisor using seccomp notifications needs the parent to
  read the child's memory. Instead the filter demands a flag pair that does nothing on a regular file
  (`O_DSYNC | O_NOCTTY`), and Python's `open` adds it after `stat`. An open from C code stops the child.
- **Stores.** Read-only shared mappings alone would stop the child in every tqdm loop, because tqdm's lock is a
  semaphore in shared memory. Semaphores become private copies; other mappings stay read-only.
- **Held descriptors.** The child's duplicate keeps a `flock` held after the parent closes the file, so the parent
  waits until the child has replaced them all.

## Cost

Median of 9, in ms, on a shared 32-core virtual machine with xarray and Zarr imported.

| Heap | `os.fork` | Parent resumes | Child resumes | Child reaped |
| --- | --- | --- | --- | --- |
| 64 MB | 6.0 | 13.6 | 16.3 | 22.4 |
| 5 GB, one NumPy array in huge pages | 31.3 | 31.9 | 36.9 | 45.6 |
| 5 GB in 4 KiB pages | 96.6 | 103.4 | 106.9 | 228.8 |

Reaping costs as much as forking, so it happens on another thread.

Copy-on-write is the larger risk. Overwriting the 5 GB array took 0.88 s with no fork, 0.79 s after the child had died,
and **17.95 s while the child was alive**. It also split the huge pages, which tripled the cost of later forks.
`journal/decisions/runahead.md` has the guard against this.

## Interrupts

The parent holds off collection, signals and imports around `clone`. With an `ExitStack` restoring them, a stress run that
sent SIGINT at random times left one of them held off: the interrupt arrived between two callbacks. Suspending and
restoring are now part of the same sequence of C calls, and 400 interrupts left the state intact and no child behind.

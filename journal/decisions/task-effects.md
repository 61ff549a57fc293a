# Effects, output and exceptions of speculative tasks

**Problem.** A task may run before an older launch fails. Its file writes must then not have happened, its output must
not appear, and if it is the one that fails, its exception must arrive intact.

## The filter

| Option | Verdict |
| --- | --- |
| Python audit hooks | Do not see C code, such as the NetCDF library creating a file |
| `pyseccomp` | Needs the system's libseccomp, so `pip` alone does not install it |
| A BPF assembler of our own | Small, but needs system-call tables for two architectures, kept by hand |
| `seccompy` | Chosen: pure Python, with both tables. It is young, so the version is pinned and the tests exercise the loaded filter |

The filter is an allow-list. With a deny-list, a forgotten call is a visible effect; with an allow-list it is one
needless rerun. It kills instead of returning an errno, because a task could catch the error and return a wrong value.
Probing and loading take 2.9 ms and 3.7 ms per executor. An `lseek` costs 0.37 µs without the filter and 0.41 µs with it.

Ordinary work needed three provisions: imports must not write `.pyc` files, HDF5 takes a shared `flock` to read, and
`clone3` must fail with `ENOSYS` so that libc uses `clone`, whose flags a filter can read.

Limit: the filter sees no paths, so a task that reads from a FIFO or a device is not stopped.

## Output

Descriptors 1 and 2 point to memfds. A pipe with a reader thread would deadlock C code that fills it while holding the
GIL. Each Python-level write first drains the memfds, which keeps the order. `begin` and `finish` together take 3.8 µs
when nothing was printed.

## Exceptions

Pickling an exception calls its constructor with `args`, which fails for a two-argument class with one message. So each
argument and attribute is pickled by itself and the instance is rebuilt without its constructor. Two surprises:

- cloudpickle 3.1.3 replaces every `co_filename` with `<dynamic-code>`, so remote tracebacks had no source lines.
  `pack_object` restores the name.
- When a class returns to the process that defined it, cloudpickle overwrites its methods with the copies, whose
  globals are a snapshot. The decoder skips that step for classes that the driver already has.

Remote frames were first rebuilt with tblib. Its placeholder code makes Python 3.11 underline the first 23 columns of
every line. Setting `tb_lasti=-1` removed the markers, but sent IPython's traceback formatter into an endless loop, which
only the test in a real kernel found. The frames are now compiled from an AST node with the remote line and columns.

## Reads by predicted tasks

A write stops the fork, so we first assumed that a predicted task sees every file as the real launch would. That is
wrong if the real program writes on a branch that the fork skipped, such as `if time.time() > next_update`, and then
makes an identical launch: the stale result was adopted. Options:

- Watch the driver for writes. An audit hook misses C code, and the kernel's counters also count a log on standard output,
  which would turn runahead off under Slurm.
- Forbid `open` in predicted tasks. A seccomp filter is permanent, so this needs a third kind of executor.
- **Watch the task.** Chosen. An audit hook and the `syscr` counter of `/proc/self/io` bracket the user's function in
  predicted tasks only. A read becomes a fault that the driver answers by running the launch again once it is real.

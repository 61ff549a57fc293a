# Tasks whose result depends on when or where they run

[function-identity.md](function-identity.md) has since merged the static detectors, and added further dependencies.

**Problem.** A deferred, replayed or predicted task could read a file that had changed after its line. The driver also needs
to know which launches it may recompute, and which must commit before they are observed.

## Finding the files

| Option | Verdict |
| --- | --- |
| Audit hook alone | Misses `stat`, `access` and all compiled code |
| seccomp user notification | Sees every path. Not built: a supervising thread deadlocks when the caller holds the GIL, and a supervising node would serialize the thousands of calls of each import and add its own latency to each chunk read. It also needs Linux 5.5 |
| Patching the import tables of loaded libraries | Not built: it needs an ELF parser, and Python callbacks on threads of C libraries |
| **Audit hook, wrappers of `os.stat`, and the kernel's read counter** | Chosen. The counter tells that compiled code read something, which is all that precise mode needs. Deferred mode needs the path, and takes the strings of the pickled function as candidates |

Imports and the runtime's own reads are subtracted from the counter. The capture of output maps its files instead of
reading them for the same reason.

## Deciding that a file changed

A timestamp can precede the change by a kernel tick, so comparing it with the time of the line misses a file that is
replaced on the next line. A tolerance alone rejects the common program that writes a file and then launches. So the
executor applies the tolerance, and the driver delays the line until the files that the function names are older than it.

Two legitimate programs then failed. Tasks with effects read files that their own launch had written; such changes are now
attributed to the launch. And a task that polls for a file always sees a change; a test for existence inside a loop that
sleeps is now exempt.

## Caches in installed libraries

The user's own caches end with the task. A library's cache does not, so the executor remembers the files that were read
with a library on the stack, and is replaced before its next user task if one has changed. Replacing it after every read
would repeat the imports for each launch. A retained tile is found by a weak reference to the block.

## Deciding that a function is irreproducible

The plan was to rerun one tile in another executor. That needs a new kind of task, a transfer of the tile, and a wait before
the launch can be observed. It only improves availability, because digests already keep a rerun from changing a value. What
another process would reveal, its id and host name, is found in the bytecode instead. The rerun stays in the executor, once
per function, and is skipped when one tile is a large part of the task.

The global generators are checked against replicas with the same seed, one draw each per task. Comparing their states took
over 12 µs under the profiler, most of it in `random.getstate`.

All checks together add 32 µs to a task of 70 µs, on a shared machine at a load of 30.

## Mixed processors

A fixed level such as AVX2 would slow clusters of equal machines, and make their results differ from the user's NumPy. So the
level is the intersection over the members. NumPy selects kernels on import, and executors are forks of a node that has
imported it, so an executor for a lower level is a new interpreter.

A result that is computed again must reproduce its digests, so the level is pinned while one lives.

| Option | Verdict |
| --- | --- |
| Run the function at its old level, on the nodes that have it | Every stage has a fixed placement, so the older node could run no consumer |
| Compute the digests again at the new level | Values that the program has seen would change |
| Keep older nodes out whenever the driver has uncommitted work | A busy program without such results would never get them |
| Keep them out while a binding, or the driver's heartbeat, says that such a result lives | Chosen. A restarted member, and a node that a cluster needs in order to commit, join anyway: data matters more than digests |

## What a discarded task leaves in a library

Module attributes, options and seeds are restored after each task, but no list covers every object of every library: a
failed task that edited `mimetypes.suffix_map` changed the next launch's result.

| Option | Verdict |
| --- | --- |
| Replace every executor after every squash | Each caught error and each misprediction would repeat all imports; xsdba's take over 10 s |
| Find mutations in the bytecode | `registry.define(...)` and `out.append(...)` look the same |
| **Replace an executor only if the discarded task's own code refers to such a library** | Chosen. Functions that use only NumPy, xarray, pandas and stateless standard modules cost nothing, and so does a library's own code |

The same replacement precedes an older launch of another function that overtakes such a task. For a change by a launch that
succeeds, see function-identity.md.

# The state of installed packages

**Problem.** A task imports its node's copy of a package, so it misses what the program has changed in the client's. The first
remedy sent the public plain data of packages with at most 32 modules, up to 4 KiB per array, unless a name looked like process
state. Each of those limits gave a wrong value without an error: a large array, a dictionary of a large package, a global called
`cache`. A task's change to a module that it did not name reached later functions, and a generator that a package seeded on its
first call repeated its stream in each executor.

## What to compare with

| Option | Verdict |
| --- | --- |
| The module's bytecode | Knows only literals. This was the first remedy |
| A snapshot on import | Misses a package that was imported and configured before `reorder` |
| The executor's copy | Costs no import, but cannot tell a setting from a description of the host, such as a thread count or a processor's features. That is what the name patterns were for |
| **A new interpreter on the client's host** | Chosen. What describes the host is equal in both, so every difference is the program's work, and no name matters. It costs one more import, once |

That import takes 0.8 to 1.5 s for xgcm and about 14 s for xclim, as wall time on a host with a load of 30 to 60 on 32 cores.
It would show on every first use of SciPy, so the platform packages are exempt, unless the function names data of theirs.

## How much to compare

Finding out that nothing has changed must be cheap. `gc.get_referents` lists the members of many objects in one call, and
comparing two such lists by identity takes about 100 ns per member, mostly cache misses. Arrays are hashed.

| Scope | Client's CPU time per launch | Sent for xclim's unit conversion |
| --- | --- | --- |
| Every module of the packages that the function's packages import | 26 ms for anything of xclim (425 modules, 199,000 members), 7 ms for rioxarray | 807 kB, and a generator of `sparse` that made the launch irreproducible |
| **The globals that the function's code can reach by name** | 0.1 ms for xclim's kernels, 8 ms for its unit conversion, 3 ms for rioxarray | 123 kB, the caches of pint's registry |

Reachability errs towards more: all methods of a class, and all globals of a module in which code computes a name.

CPU time per launch of one tile, in a deferred series of 600, three alternating runs on that host:

| Function | Caller before | Caller after | Executor before | Executor after |
| --- | --- | --- | --- | --- |
| NumPy, not stateless | 539, 526, 427 µs | 386, 571, 488 µs | 780, 731, 534 µs | 557, 695, 607 µs |
| `scipy.ndimage.gaussian_filter` | 883, 776, 671 µs | 379, 441, 495 µs | 1622, 1272, 1191 µs | 1376, 1410, 1394 µs |
| `xarray.Variable` | 446, 311, 481 µs | 467, 502, 566 µs | 4476, 4565, 4754 µs | 1084, 798, 1817 µs |
| A kernel of xgcm | 10386, 9696, 9550 µs | 521, 520, 575 µs | 9276, 8906, 8737 µs | 3877, 4865, 5224 µs |

The executor's gain for xarray has another cause. It examined each imported file at every launch, 3 ms for Dask's alone, and now
skips the platform packages that the function does not use.

## What stays in the client

Sending a flag without the resource that it guards breaks a package, so a flag stays if the function that sets it also writes a
value that cannot be pickled, or writes nothing else. Bytecode answers that. A lock travels as a new one. An unpicklable value raises if no code of the package,
or only a setter, can have stored it. Otherwise it counts as a handle: after the fact, nothing tells who stored a value.

## The changes of a task

Executors watch the same objects. Replacing the executor after a change had cost xclim 8 s in one of five launches, so changes are
now undone. Undoing everything after each task would reload every cache, so a change lasts according to its kind
([State](../../docs/guide/functions.md#state)). All changes below one global end together, or a length could outlive its buffer. Since a
package can now be reset, the check for kept generators covers packages too.

## What went wrong

- Pickles served to compare opaque objects. Those of Numba, of xarray's locks and of weak dictionaries differ between equal processes,
  which raised errors for `sparse` and for any call of a `singledispatch` function. They are compared by type.
- Executors kept one function's view. xsdba alternates two functions, and walked its objects for 1 s at each change: 5.5 CPU
  seconds per call instead of 1.6. They now keep 32 views.
- The manifest lists names of imported modules, and followed the pickle that shows whether a function changed its own state. A
  function that imported a module therefore counted as irreproducible.
- Eleven further programs, written after the change, found two wrong values: the package of a hook that the program had stored in
  another package, and that of an item of `ro.map`. Both are now followed.

## An independent search

60 programs by someone who had not written the code gave 14 wrong values, 5 false errors and one wait without a limit.

| Found | Remedy |
| --- | --- |
| pint caches the hash of a unit. The client's was sent to a process with another seed, and xclim's second launch said that kelvin is not kelvin | A large integer stays if a function that calls `hash` or `id` stores it |
| A replacement made with `functools.wraps` was pickled by the name of the original | Its globals decide whose it is. The original is pickled by name |
| The order of a dictionary, a `default_factory`, one lambda for another, an assigned `__code__`, a subclass, the result of a cached getter | Each is compared and sent |
| A stream or shell that an import keeps in a notebook, and the thread of tqdm, raised `PicklingError` | They stay in the client |
| An accessor whose package only the client had imported was absent | The task imports it |
| A process that an import starts kept the pipe of the new interpreter open | Temporary files, a process group and a timeout |
| A cached function with parameters, a weak dictionary, a logger's level, a Dask option | None yet |

**Large caches.** Nothing tells whether the program has changed a value that a package computes on demand. Sending it is always right,
and costs its size in every launch. A digest costs nothing to send, but a table that only grew further in the client raises. Values up to
8 MiB are sent, and larger ones are compared by digest after a task has computed them.

**Patches of platform packages.** The user's code and a changed literal need no fresh import to be recognized. A watch follows the names in
the bytecode of the function's platform packages, and reads those names again at each launch. Client's CPU time of the watch alone, three
runs on a loaded host:

| Function | Names watched | First launch | Each launch | Each launch, first version |
| --- | --- | --- | --- | --- |
| `np.median` | 106 | 1.2 to 1.8 ms | 3 to 5 µs | 120 µs |
| `scipy.ndimage.gaussian_filter` | 41 | 0.4 to 0.7 ms | 1 to 3 µs | 4 µs |
| `scipy.stats.norm.cdf` | 208 | 7 to 10 ms | 5 to 9 µs | 16 µs |
| `scipy.optimize.curve_fit` | 1,027 | 17 to 27 ms | 22 to 38 µs | 75 µs |
| `xr.DataArray(tile).mean()` | 2,132 | 40 to 60 ms | 49 to 80 µs | 168 µs |
| A rolling mean of pandas | 6,192 | 151 to 209 ms | 194 to 287 µs | 402 µs |

The first version followed every class that NumPy's functions test for, and read each name with its own call. It also compared every public
table that SciPy's code reaches with a fresh import, which `norm.cdf`, `curve_fit` and `solve_ivp` would all have waited for. Only those of
`scipy.constants` are compared now. Computed constants and other tables therefore remain undetected.

**Files that compiled code opens.** The kernel's counters show that a task has read something, and not what. The path needs a stop at each
`openat`, with a supervisor for every executor, and raising for every unexplained read would reject programs that are right. This was not built
or measured.

## The time of library calls

The target is that no call of xclim or xsdba is slower than Dask's. **It is met for later calls of xclim, and
otherwise missed** (`docs/reference/performance.md`). A first call of xclim waited 8 s for the fresh import, and then 10 to 13 s for the executors' import and Numba.

| Option for the fresh import | Verdict |
| --- | --- |
| Start it when the client connects | Rejected. Nothing tells which packages a function will use |
| Let the executors import meanwhile | Not built. It needs a launch that precedes its own settings, and would leave xsdba at an estimated 13 s against Dask's 11 |
| Keep its description on the client's disk | Built in f298fd17 and 6be93a6d, and removed. xclim 20 s to 12, xsdba 15 s to 6, from the second client process on, but it gave wrong values |
| Launch with the kept description, repeat the import meanwhile, and retire the launch only if both agree | Not built. It is safe, but must hold back effects, and launch again after a difference |

A stale description gives a wrong value if a package's default has changed and the program assigns the former default. An entry was keyed by the
environment, the host and the interpreter, and held a digest of every path that the import opened, examined or listed: 4,800 for xclim, checked in 45 ms. That cannot
cover the clock or compiled code: see [the review](../measurements/review-of-launch-shortcuts.md).

| Change for later calls of xsdba | Its own gain |
| --- | --- |
| Only the import of an inspected module repeats a comparison | 1.8 s of the second call |
| A member that only its owner holds may be replaced by an equal copy, as pint does in each conversion | 1.7 s of each call that follows one of xclim |
| No garbage collection while a watch is built | 1.0 to 0.55 CPU-s per comparison |
| An import does not make an executor's watch count as oversized | About 0.5 s of the second call in each executor |

**What stands in the way.** The second call that follows xclim still takes 3 s, because pint's cache has really changed: both of xsdba's functions compare 8,000 objects
again, and the executors reset their packages. In a later call an executor spends about half of its samples outside the function: on the files of the function's packages,
which key its result for a retry, and on its watch. Even with a kept description, xclim's first call was 1 to 3 s behind Dask's.

## What no comparison can show

State inside compiled code has no Python object. Two unpicklable objects of one type cannot be compared. A pint registry that is
built on first use cannot be pickled, so units that the program defines in it do not reach tasks.

# What a function depends on

**Problem.** Eight small programs got wrong values under default settings. A retry mixed tiles of two versions of a package, of
a cached file, or from before and after a file existed. Captured generators repeated their draws in every block. Options and
environment variables of the client never reached a task. Each detector took the absence of evidence as proof, and their cost
made T5 and T6 regress.

## One classification

The pickler reports all code and values to one `Classifier`, whose manifest is all that the driver and executors consult.
Statelessness is proved by an allow-list of instructions, attribute names and values, so an unknown name only costs the checks.
A captured array is not stateless: `np.add(a, b, weights)` writes to it without any store instruction. The first version
missed `where=`, which leaves elements uninitialized, because keyword names are not operands of `LOAD_CONST`.

CPU time per launch of one tile in a deferred chain of 3,000, three alternating runs on a shared host at a load of about 25:

| Function | Executor before | Executor after | Caller before | Caller after |
| --- | --- | --- | --- | --- |
| `tile + 1.0`, stateless | 581, 663, 619 µs | 432, 477, 389 µs | 324, 308, 287 µs | 315, 306, 276 µs |
| Not stateless | 585, 677, 564 µs | 665, 695, 593 µs | 253, 316, 298 µs | 378, 420, 354 µs |

The "after" commit also contains other changes. Of the caller's increase, 31 µs was `os.environb.copy()`; comparing
`posix.environ` with its last value takes 0.6 µs and replaced it.

## Random generators

| Option | Verdict |
| --- | --- |
| Seed from the operating system in each task | A seeded program would not be repeatable |
| Hash the generator's state with a count of launches | Creating the generator again with the same seed, or resetting it, would not repeat the values |
| **Draw a seed while pickling, and combine it with the tile's index** | Chosen. It is independent of blocks and placement, and a runahead fork draws the same seed |

The global generators are pickled by reference. For a module that travels as source, a seeded generator first compared equal to
the executor's own and was not replaced: the first launch had 2 distinct draws in 12 tiles.

## Settings

Sending the whole environment would override `HOME`, `TMPDIR` and the scheduler's variables on every node, so only changed and
named variables travel. They are part of the launch's `Environment` rather than of the pickle, because pickles are stored in
descriptions and cached by function. Options travel as differences from their defaults, which are usually none.

Sending every scalar global of an installed module would send flags such as `_initialized = True` without the resource that
they describe. The module's bytecode tells a setting from such a flag: only a setter assigns a parameter to it.

## Installed packages in keys

| Option | Verdict |
| --- | --- |
| Never adopt a task that uses a third-party package | Loses finished work for every function that calls SciPy |
| The client hashes its copies | Says nothing about the code on a node |
| The task reports the files that it imported | The probe of a retry may run in a new executor, which has imported nothing |
| **Replace an executor whose imported files changed, and put the state of the disk in the keys** | Chosen. The state is the list of installed distributions, plus sizes and times of the packages that the function can reach. Only slow tasks compute keys |

Hosts whose copies have different modification times do not share keys, so a stolen tile runs again in a retry there.

Compiled code leaves no trace of a failed `open`. Marking every function with a path-like string as reading files would catch
`"m/s"` and each error message, so the keys cover which of those strings exist instead.

## A successful task's changes to a package

This, and the test for settings above, came before [package state](package-state.md).
Replacing the executor after every launch repeats imports that take up to 10 s. Restoring globals would reset a flag and keep
the object that it guards. So the numbers and strings of the named modules are compared when another function arrives, and a
difference replaces the executor. Comparing after every task would import a package with a call counter once per task.

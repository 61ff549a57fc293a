# Last attempts on the wrong values of arrays, errors and functions

Eleven known issues gave a wrong value without an error. Times are from one loaded machine with 4 cores, and are rough.

| Issue | Result |
| --- | --- |
| An exception above 384 KiB | Fixed |
| The weighted mean of a constant series, by region | Fixed |
| Changes by a `dask.delayed` call | Two of three cases fixed |
| Effects that repeat after a reissue (found here) | Fixed |
| `to_numpy()` | No change: it is xarray's behavior |
| `sum() / n` of a constant series; a repeated cached call; a handle with a computed name; an engine's cached number; the order and the type of sets; a clock that is ahead | Open |

No deletion in `user_code` was found that keeps the ordinary programs working.

## Large exceptions

A higher limit alone would let each failing task send its tile up the retire tree, and a node with children holds all of theirs at once.
So each node still reports at most 384 KiB, and keeps the full exception of its least fault. The driver already answers each new least fault
with a `Squash` of its key. The node with that key then sends the rest, and the driver waits for it before it raises. The loss of that node ends
the epoch, and the launch runs again.

| 40 failing tiles, each in its exception | 80 kB | 8 MB | 32 MB |
| --- | --- | --- | --- |
| 4 nodes | 0.01 s | 0.09 s | 0.36 s |
| 36 nodes | 0.04 s | 0.20 s | |

A value beyond 256 MiB can be printed, and any other use raises. So does a large `AttributeError.obj`, which the interpreter sets for each misspelled
attribute of a tile, and which no pickle includes. Deferred mode, a loop, effects and a node that is killed during the launch gave the least tile's array.

## Weighted means by region

Both earlier attempts compared the elements, which costs a broadcast or two more fields. This one only rounds. The double-precision mean of a constant with
27 significant bits is within its rounding error of that constant, so a mean that close to such a number becomes it. A `float32` is such a number, and a
`float64` the sum of two, each with its own matrix product. Elements of weight 0 need no special case. Any other mean moves by at most the error bound of its
sum, and 1e-12 of its value. Negative weights that nearly cancel can exceed that error, and the mean is then rounded as in xarray.

| Seconds for 600 x 40,000 from a file, median of 3 | 5 regions, before | After | 200 regions, before | After |
| --- | --- | --- | --- | --- |
| `float32` data and weights | 0.08 | 0.13 | 0.33 | 0.44 |
| `float32` data, `float64` weights | 0.10 | 0.10 | 0.43 | 0.44 |
| `float64` data | 0.10 | 0.17 | 0.55 | 0.86 |

A `float64` file is read three times instead of twice. On two nodes of 128 MiB, none of 38 result sizes up to 168 MB raised `ClusterMemoryError`, for any of these dtypes.

## dask.delayed

- **Through the result of a level with effects:** each chain now reports which parts of its result are arguments. If it cannot be repeated, a later change of one raises.
- **A lazily loaded variable:** if a call has loaded it, its values are compared with a second read. That doubles the read of such an argument.
- **An object of another library, beside an effect: open.** After an effect, a detected change is an error, so a false positive fails a correct graph.

| Comparison, on 31 uses of library objects that change nothing which a program relies on | False positives |
| --- | --- |
| The pickle | 10, such as a Zarr array, a `DatetimeIndex` and a triangulation |
| The public attributes | 1: a sparse matrix that sorts its indices. It also misses all private state |

Running each level with effects and such an object in the client would be exact, but a logger or a Zarr array is one, so most writing graphs would leave the nodes.

## Effects that repeated after a reissue

The new test of `dask.delayed` wrote its file twice in about half of its runs, and a plain `ro.map` did so too. A launch whose task attempts an effect is issued again,
and adopts the slow tiles that had finished. It also ran a sample of them again, as a retry does. If one differed, such as by an object's address, the launch ran a third time,
after its effects. A launch with effects adopts only its own results, each of which is a valid execution, so it no longer checks them. Test: `test_effects_after_reissue.py`.

## to_numpy()

The same program ran with Dask and with a client. After `.chunk()`, `chunks={}` and `open_zarr`, both return a copy. Without `chunks=`, both return an alias.
The expected failure required what xarray does for no chunked variable, and contradicted the manual of 0.4, which promises the copy. Loading the variable in that call would pass it,
and would silently change the data of a program from Dask that edits the copy, so it was not built. A comparison with Dask replaces the test, and the guide keeps the rule.

## sum() / n

For 10% to 15% of 200,000 random constants `c`, and `n` from 12 to 600, **no** `float64` `s` has `s / n == c`. For -1.8 that holds for 175 of the lengths from 2 to 1,000.
So no algorithm for the sum removes the residue, and only the divisor or the division can change:

| Change | Consequence |
| --- | --- |
| A correctly rounded sum | It would pass the test, whose five constants happen to divide exactly by 60, and leave one constant in seven infinite. [It takes 1.4 to 2.4 times as long](statistics-of-constant-series.md) |
| A `std` above 0 | The standardized values of `mean()` stop being NaN, which 0.4 promises |
| A division by a `std` of 0 gives NaN | Rain in a cell that was always dry has an infinite score in NumPy, and `score > 3` would become false |
| The sum or the `std` remembers the constant | `s / n` differs from `s.compute() / n`, and any selection or `groupby` in between loses it |

The exact value is 0 / 0. The issue stays open, because each change moves the error to a more common program.

## Your functions

Each prototype was removed again.

| Issue | Attempt | Result |
| --- | --- | --- |
| A repeated cached call passes an updated variable to a library | Raise if the call changes any variable, which would replace the code that undoes changes | It refuses the case, and 11 tests of initializers that are right today, such as one that logs and extends a list. The value before the client's call no longer exists, so the call cannot be repeated exactly |
| A handle is assigned by a computed name | Count `setattr(module, ...)`, `vars(module)` and `module.__dict__` as assignments | It refuses the case, and also a module with a thread pool whose numbers are set in a loop. Only an import hook could record the original object, and not for modules imported before `reorder` |
| A number in an engine's large cached value | Send the scalars of its dictionaries, assign them in the task, and read again | A flag that describes a lazily added array arrived without that array, so a working engine raised `KeyError`. The changed number raised `SourceChangedError`, for a cause that was not examined. Sending the whole value is exact, and [9 times as slow](silent-values-of-caches-and-imports.md) |
| The order of a copy of a set | The subclass's `copy` keeps the order | Right for 1,000 strings. Still wrong for 6, which arrive as a built-in set, and for `set(names)` and `names - other` at both sizes. These need the client's hash secret, which is random and cannot be given to another interpreter |
| The type of a large set, compared with `is` | None in code | `is` cannot be overridden, and a built-in set in a given order [needs a quadratic table](type-of-captured-sets.md). Deleting the subclass fixes the type and breaks `list(names)`, which is far more common |
| A node's clock is ahead of the file server's | None in code | Without a common clock, a task must wait one tick before it reads a new file, which is 1 s per file where timestamps are whole seconds, or hash the file twice. A digest after the read misses a change during it. Every cluster would pay for one whose clocks are wrong |

## Your functions, second round

Each prototype that is not marked as kept was removed again.

| Issue | Attempt | Result |
| --- | --- | --- |
| A repeated cached call passes an updated variable to a library | Undo the call's changes to the library options, which the launch has already sent | Kept. It fixes the levels of loggers and all other listed options. State that does not travel, such as a dialect of `csv`, is the reason for the repetition, and still gets the value that was updated twice |
| The type of a large set, compared with `is` | Search all of the user's code for `type` and `is` | Kept. A comparison inside a library stays open |
| A handle is assigned by a computed name | Compare the numbers among the attributes of an unpicklable object with those of the source's | It refuses the case, and also a queue, a semaphore and a thread pool that the program has only used, all of which work today |
| A number in an engine's large cached value | Verify the numbers and strings of its dictionaries like its arrays | It refuses the case, and also an engine that stores its load time or counts its reads there, both of which work today |
| A node's clock is ahead of the file server's | Add a digest to the signature of each file of up to 1 MiB | It finds the second change. The check before each task took 75 ms instead of 3 ms for 1,000 files of 500 kB, and larger files stay open |
| The order of a copy of a set | None in code | A built-in set copies itself by inserting its elements by their hashes. `PYTHONHASHSEED` offers 2**32 of the 2**128 keys of the string hash, so no executor can get a client's random key. The first round has the attempt with a subclass |

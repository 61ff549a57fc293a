# Patching xarray safely

**Problem.** The entry point imported private names of xarray. xarray loads it in every program that uses chunked arrays,
so one renamed function broke even Dask-backed xarray for anyone who had this package installed. A failed `connect` left
some patches behind, and the version bound that guarded against both excluded every future release.

## Options

| Option | Why not, or why |
| --- | --- |
| Keep an upper bound | It expires, and blocks users' upgrades even when nothing has changed |
| Catch errors at each call | A changed meaning of a positional parameter raises nothing |
| Compare hashes of xarray's source | Any edit of a comment would disable a feature |
| Check names and signatures per feature, then install all or none (chosen) | Misses a changed body under the same signature. Tests against NumPy-backed xarray cover that for known releases |

A feature that only adds speed is skipped with one warning. Without the patches of the writers, a failed write could
destroy its target, so those functions are refused instead.

The check found its first mismatch in our own code: a replacement named its parameter `data` where xarray has `obj`.

## Other libraries

Importing `dask.array` and flox in order to patch them took `connect` from 1.2 to 3.2 s of CPU on a loaded host, in
programs that use neither. Their features now wait for a post-import hook. The hook runs before Python has bound
`dask.array` to `dask`, which the first version missed because its test imported a top-level module.

## Added parameters

Requiring equal signatures turned one new optional parameter of `encode_cf_variable` into a refusal of every `to_zarr`.
Ignoring added parameters would drop a value that the caller passed. So the check accepts them, and each call compares
them with their defaults: another value goes to xarray's own function, or is refused if the feature guards data.

## Properties instead of examples

The patches were tested by example, and ten defect reports were all cases that no example had: an empty group, a ragged
string, a finer unit. Each patch now has a seeded property that runs once before `connect` on NumPy data and once on a
cluster. The test records which patches a property reaches, so a property cannot claim one that it never calls; that
check rejected five of the first claims.

After the ten reports were fixed, 60 to 150 seeds per property and reading the code beside them found more:

| Finding | Kind |
| --- | --- |
| A date in the year 4737 between two in 2000 was read from a file as 1815; 1.5 s was read as 1 s | Wrong value |
| `min_count` was ignored for integers with `skipna=True` | Wrong value |
| `vectorize=True` cast each tile to the dtype of its first result | Wrong value |
| `map_blocks` kept the input's chunked coordinate if the function changed it only after the first tile | Wrong value |
| A function of `map_blocks` that wrote to an unchunked coordinate changed it for later tiles | Wrong value |
| `equals` returned `False` for a task's `TypeError` | Wrong value |
| A function's dtype depended on its earlier launches, so integers could become `float64` | Dtype |
| `groupby("x").any(...)` dropped the other coordinates along `x` | Lost coordinate |
| `idxmax` of a series, and `grouped - grouped.mean()` of some datasets, raised | Error |

Three differences stay on purpose, because NumPy's result is the worse one: LAPACK turns the fit of every series into NaN
if one has an infinite value, `np.vectorize` truncates to its first result, and booleans with NaN become Python objects.
`cov` with an infinite input follows xarray, at the cost of one more small read: the single pass marks such cells, and
xarray's own algorithm then runs.

## Copies of an opened variable

`c = ds.copy(); c["t"] -= 273` changed `ds`, because xarray gives both variables one array. None of these was measured;
the choice is by what each breaks.

| Option | Why not, or why |
| --- | --- |
| Launch a copy in every shallow copy | `ds["u"] = x` copies all variables of `ds`. A rollback to an earlier launch would discard them |
| Copy in `Variable.__setitem__` and its in-place operators | Misses `c.t.data[...] = 0` |
| Each `Variable` gets its own `Array` on the shared register, which forks at its first write (chosen) | No launch until a write. The fork falls back to the shared register if it is rolled back |

xarray skips the comparison of identical arrays in `merge` and `concat`, so a second patch compares registers. Without it,
merging two shallow copies would read the file.

## Patches for speed alone

Best of 30 calls in milliseconds, in three rounds, on a store of 10 small variables, at load average 19.

| Patch | With | Without | Decision |
| --- | --- | --- | --- |
| Read one-chunk coordinates of a local Zarr store directly | `open_zarr` 24 to 32 | 36 to 52 | Deleted, and then restored: every library call and analysis paid for it (40 against 28 ms per opening). It uses the codec of the tasks |
| Wrap a reduction's result without the protocol check, which evaluates `.imag` on Python 3.11 | `mean` 3.7 to 4.7 | 3.4 to 6.4 | Deleted: within the noise |
| Test `Variable._data` instead of `chunks` | `apply_ufunc` 4.1 to 6.1 | 3.7 to 6.0 | Kept: `chunks` lists every tile, which this small store does not show |
| Reduce a dataset's variables concurrently | `mean` 22 to 25 | 8 to 12 | Kept: [40 variables](../measurements/xarray-from-files.md) take 1.3 s instead of 2.5. The minimum misleads: see below |

The minimum of 30 identical calls whose results are not read is the wrong statistic for the last row. Measured again on that
store at load average 35, in three alternating rounds, with the result gathered:

| Median of 30, ms | Concurrent | One variable at a time |
| --- | --- | --- |
| This version | 59 to 66 | 126 to 137 |
| 0.2 | 34 to 55 | 70 to 106 |

The sequential form has a few very fast calls (11 to 20 ms without the gather, in both versions), probably where run-ahead had
predicted the loop. With random values and 10 variables of 16 kB, 4 MB and 32 MB, the concurrent medians were 49, 63 and 204 ms
against 97, 119 and 278. The two versions were not alternated, so the difference between the rows says nothing.

## A second search

Someone who had not written the fixes compared 78 multi-line programs with NumPy-backed xarray, on a cluster that holds the
results and on one of 24 MiB with variables of 28 MB. All but two equal it, apart from NumPy's `compute()` returning an alias.

| Finding | Source | Kind |
| --- | --- | --- |
| `map_blocks` rounded `float64` results to a `float32` template or first tile | Reading, then those two programs | Wrong value |
| In deferred mode, a result that needed a wider dtype raised an internal error | The same programs | Error |
| `map_blocks` kept a data variable that the function had made a coordinate | xarray's suite | Wrong structure |
| A reader without `__array__` became one Python object | Dask's suite | Wrong value |
| `map_overlap` took the tiles of one operand, where Dask splits at the bounds of all | Dask's suite | Wrong shape, without trimming |

Checking whether a cast is lossless would have kept `map_blocks` asynchronous more often, but makes the dtype depend on the
values. Promoting by dtype needs a launch that waits, which costs overlap only in deferred mode.

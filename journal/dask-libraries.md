# Libraries that were written for Dask

**Problem.** 38 of 104 xclim indicators failed, and 7 of 25 tutorial calls of six libraries stayed on the cluster. A
library tests for `dask.array.Array`, and then either gathers the array or calls a function of `dask.array`.

| Option | Verdict |
| --- | --- |
| A patch per library | It never ends, and breaks with each release |
| Subclass `dask.array.Array`, or implement the collection protocol | xarray, flox, pint and Dask itself then ask for a graph |
| **Report Dask's class to modules that import Dask, and dispatch `dask.array` functions on their arguments** | Chosen. Packages that need a graph see the true class |

`dask.compute` first returned an `Array` unchanged, as it does any object that it does not know. xeofs then kept every result
on the cluster, but a notebook's `a, b = dask.compute(a, b)` silently did nothing. It now gathers, so xeofs holds its modes in
the client as it does with Dask.

## Library calls

A call passes if it equals NumPy-backed xarray (relative tolerance 1e-6; 1e-3 for the randomized SVD of xeofs), returns
a distributed result and gathers under 5% of its input. Each ran four times: in the standard and `noleap` calendars, split
in time and in space. The calls were written after the libraries' tutorials, on three years of synthetic daily data.

| Set | Calls | Runs that pass | The rest |
| --- | --- | --- | --- |
| The calls that the mechanisms were developed with | 51 | 188 of 204 | 16 of xeofs are equal and gather 2 to 4%, but return their result in the client |
| Written afterwards, first attempt in one configuration | 87 | 84 of 87 | `dask.compute`, `flox.groupby_scan` and `missing_wmo`, all fixed |
| That set completed, after the fixes | 90 | 348 of 360 | 12 of xeofs, as above |
| Indicators of xclim 1.0.2 | 403 | 1,612 of 1,612 | |

The Hilbert EOF is left out because it fails with Dask too. So are 9 of xclim's 412 indicators: `wind_power_potential`
fails with Dask, `sen_slope` needs a package that was not installed, and with these inputs seven raise or crash on NumPy data
(`df`, `cool_night_index`, `cf.rprcpsum` and the four `cf.*prcpctl`).

What these runs found:

- Linear interpolation used the form with a slope, which is not exact at a known coordinate. xclim interpolates percentiles
  onto the same days, and a last bit changed a count of exceedances in 6 of 144 cells. The form with two weights is exact
  there, and is the one that current SciPy uses.
- Numba pickles even an installed library's functions by value. The copy of a generalized ufunc crashed its executor. They
  now travel by name.
- xclim passes its input as the template of `map_blocks`, whatever the result's dtype. A dtype that cannot hold the
  result is now promoted, and the launch repeated.
- `.chunk()` of a pint quantity dropped its units.
- `rolling.reduce` pads booleans with NaN, which makes Python objects, and those were gathered.

For 0.3 the indicators ran again, on xclim 1.0.2, from a Zarr store: the standard calendar with chunks of time, and `noleap`
with chunks of time and space. Of 412, 41 had no NumPy reference with the generated inputs, and `wind_power_potential` fails
with Dask. The other 370 equal NumPy's result in both, except `fire_season` with chunks that split a year, where xclim gives
Dask the same 144 differing values.

## xarray's own tests

The modules of xarray 2026.12 for its data structures, computation, coding, Dask, and the Zarr and NetCDF4 backends ran outside
the repository, on a two-node cluster with `min_block_elements=1`, with at most 60 parameter sets per function.

| Tests that use chunks | Count |
| --- | --- |
| **Pass** | **2,639 of 2,668 (98.9%)** |
| Expect an error for a call that works here: unaligned regions (8), split core dimensions (3), unequal or rectilinear chunks (3) | 14 |
| Append under other labels than the store has, which we reject because it relabels the old values | 8 |
| Pass masked arrays | 3 |
| Mock the class of in-memory stores, which the staging area also uses | 2 |
| Encode NaT as `int16` outside a writer, which raises `OverflowError` | 1 |
| Expect Dask's tiles for `chunk("16B")` | 1 |
| Excluded: create no array, or test Dask's graph, laziness, messages, limitations or chunked cftime | 1,082 |
| Skipped | 180 |

The target was 99%, three tests more. Each remaining group needs a working call to be refused, or a guard against wrong values
to go. Pickling an array by value fixed 23 tests. Inferring the dtype of xarray's time encoders fixed the `int16` test, but gave
`int64` for a declared `int32` in 12 others, and was dropped.

A second run repeated each call of xarray's NumPy tests on chunked copies, with at most 16 parameter sets: 3,066 of 3,087
pass (99.3%), and 1,430 create no array or differ with Dask too. No value differs.

| Failures | Reason |
| --- | --- |
| 16 | `rolling.reduce` of booleans gives `float64`, not Python objects. Objects would gather the input of xclim's run lengths |
| 1 | A decoded duration has the unit that NumPy's has after loading, not the one that it declares before |
| 4 | `.str.partition` and `rpartition` of some strings raise `TypeError`, because xarray's function captures the array |

## Speed

`benchmarks/library_calls.py`, on 6 cores of a shared machine at a load of 40 to 55. Dask's median time over `reorder`'s, of
three alternating runs after a first:

| Input | xclim | xsdba | xgcm | xskillscore | xrft | xeofs | flox | pint |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 MB | 3.4 | 2.0 | 5.6 | 6.0 | 3.6 | 10.3 | 4.3 | 3.0 |
| 379 MB | 1.1 | 1.0 | 2.6 | 1.8 | 0.9 | 3.6 | 2.0 | 2.2 |

The first call of xsdba is slower than Dask's, 26 s against 18 s. Its import lets Numba probe a cache directory, an effect
that ends the confined executors, and their successors import the other libraries again: that round was the worst for xgcm
and xskillscore.

CPU seconds of the client and all servers for five calls of each library on 12 MB, on two nodes of one executor. The versions
ran at the same time, at a load of about 35:

| Version | All five rounds, three runs | The fifth round |
| --- | --- | --- |
| 0.2 | 105, 85, 75 | 7.1, 5.7, 6.2 |
| 0.3 | 107, 91, 88 | 8.1, 6.5, 6.5 |

Imports and Numba's compilation in replaced executors dominate the totals. The warm round costs 5 to 13% more. Over 40 warm
calls of xgcm, pint and xrft, the client took 10 to 23 ms more per call and the nodes 3 ms less to 9 ms more. That is about the
cost per `open_zarr` of the [deleted reader of coordinates](xarray-patches.md#patches-for-speed-alone), the likely cause.

A function that calls xclim's unit conversion costs one more import (8 s) at its second launch. The check of
libraries' settings was suspected, but 0.2 has the same cost, and no setting of xclim changes.

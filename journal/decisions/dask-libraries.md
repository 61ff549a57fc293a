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

### Release 0.3

Both sets ran again from a Zarr store of three years, in the standard and `noleap` calendars, with chunks of time and of space
(Python 3.13, xarray 2026.12, xclim 1.0.2). The calls were written anew, and not changed after their first run.

| Set | Runs that pass | The rest |
| --- | --- | --- |
| 72 calls: xclim 13, xsdba 11, xgcm 8, xskillscore and xhistogram 13, xrft 8, xeofs 6, flox 7, pint 6 | 284 of 288 | xeofs with its default `compute=True` is equal and gathers 3.6%, but returns its result in the client |
| 404 of xclim's 412 indicators, to a relative tolerance of 1e-5 | 1,616 of 1,616 | |

`wind_power_potential` and `sen_slope` fail with Dask. `cool_night_index`, `cf.rprcpsum` and the four `cf.*prcpctl` raise on NumPy
data. The chunks of time are 365 days long: with chunks that split a year, `fire_season` gives Dask and `reorder` the same 144 values
that differ from NumPy's.

An earlier series had no reference for 41 indicators, because its inputs lay outside 1961 to 1990 or lacked an argument. Supplying
them found a wrong value. `cf.txgt50p`, `cf.rprcpdays` and `cf.rprcppct` counted one day too many in up to 6 of 12 cells, because
the two weighted terms of equal neighbors need not add up to their value. SciPy 1.17 uses the form with a slope, which is exact
there and not at a known coordinate. Interpolation is now exact in both cases.

## xarray's own tests

The modules of xarray 2026.12 for its data structures, computation, coding, Dask, and the Zarr and NetCDF4 backends ran outside
the repository, on a two-node cluster with `min_block_elements=1`, with at most 60 parameter sets per function, without bottleneck.

| Tests that use chunks | Count |
| --- | --- |
| **Pass** | **2,543 of 2,567 (99.07%)** |
| Expect an error for a call that works here: unaligned regions (8), split core dimensions (2), unequal or rectilinear chunks (3) | 13 |
| Append under other labels than the store has, which we reject because it relabels the old values | 8 |
| Mock the class of in-memory stores, which the staging area also uses | 2 |
| Expect Dask's tiles for `chunk("16B")` | 1 |
| Excluded: create no array, or test Dask's graph, laziness, messages, limitations or chunked cftime | 1,047 |
| Skipped | 316 |

Each remaining group needs a working call to be refused, or a guard against wrong values to go. What closed the last gaps:

| Gap | Tests | Change | Rejected |
| --- | --- | --- | --- |
| Pickling an array | 23 | It gathers | |
| Masked input | 3 | Accepted if the mask covers only NaN, where dropping it as NumPy does and filling it as xarray does agree | Filling any mask with NaN: a sum would silently differ from `np.ma`'s |
| NaT encoded as `int16` outside a writer | 1 | Times with a fill value use the writers' encoder | Inferring the dtype of xarray's encoders gave `int64` for a declared `int32` in 12 other tests |

A second run repeated each call of xarray's NumPy tests on chunked copies, with at most 16 parameter sets: 2,996 of 3,013 pass (99.4%). No value differs.

| Failures | Reason |
| --- | --- |
| 16 | `rolling.reduce` of booleans gives `float64`, not Python objects. Only the client holds objects, so xclim's `rain_on_frozen_ground_days` would gather its input |
| 1 | A decoded duration has the unit that NumPy's has after loading, not the one that it declares before |

An opened file does not move to the next cluster when its own has ended: the error says to open it again. Moving only the arrays
that happen to be unstored expressions would make the outcome depend on what had fitted in memory.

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

Imports and Numba's compilation in replaced executors dominate the totals. The warm round cost 5 to 13% more. The deleted reader of
coordinates was suspected, and was only one of the causes:

| Cause | Cost per call | Now |
| --- | --- | --- |
| [Coordinates](xarray-patches.md#patches-for-speed-alone) went through zarr-python's threads | 12 ms in the client | Restored |
| Every launch of a user function listed the settings of 431 modules | 16 ms in the client for xgcm | Replaced by a comparison with a fresh import |
| That replacement walked the packages' objects at each change of function | 3.6 s in the executors for xsdba | Executors keep the result |
| An executor checks the files of its imported packages before each launch | 5 to 7 ms per executor | Stays: it detects an upgraded package |
| The driver forks to run ahead of xclim's many launches | One fork in the client, for 30 predicted launches | Stays |

CPU milliseconds of a warm call, in the client and in all servers. Medians of nine calls that alternate between 0.2 and 4625d81, at a load of 30 to 40:

| Version | xclim | xsdba | xgcm | xskillscore | xrft | xeofs | flox | pint | Sum |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.2 | 255 + 957 | 122 + 1,921 | 62 + 77 | 62 + 90 | 75 + 228 | 340 + 1,010 | 60 + 110 | 59 + 64 | 5,489 |
| 0.3 | 290 + 746 | 167 + 2,267 | 66 + 100 | 67 + 117 | 82 + 214 | 395 + 930 | 65 + 129 | 61 + 82 | 5,768 |

The sum is still 5% higher, and the single calls range from 15% lower to 21% higher.

A function that calls xclim's unit conversion costs one more import (8 s) at its second launch. The check of
libraries' settings was suspected, but 0.2 has the same cost, and no setting of xclim changes.

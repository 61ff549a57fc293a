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

## xarray's own tests

The suite of xarray 2026.12 ran outside the repository, with a client connected, on the 7,069 tests whose source or
parameters mention chunks or Dask. A plugin made the tests' checks for a Dask array or a `Delayed` accept `reorder`'s types, and
ignored the wording of expected errors.

| Tests | Count |
| --- | --- |
| Create no `reorder` array and pass, are skipped, or also fail without a client | 3,182 |
| **Pass** | **3,602** |
| **Fail** | **14** |
| Excluded: assert that an array of Python objects is chunked | 169 |
| Excluded: expect an error or a warning for something that `reorder` can do, such as writing unaligned chunks | 57 |
| Excluded: inspect Dask's graph, names, configuration or data frames, or count calls in the client | 37 |
| Excluded: expect that an error or a read happens only at `compute` | 8 |

That is 99.6% of the applicable tests, and 92.7% without any exclusion. The 57, and 156 of the 169, pass when the one
assertion is relaxed, so their values were checked too. No test shows a wrong value. Of the 42 tests of `map_blocks`, 40 pass, and two
expect it to reject unequal chunks, which `reorder` unifies.

Of the 14, seven pickle an array. Two expect lazy group codes, and one each: a rejection of unequal chunks by `map_blocks`,
the tiles of `rolling.count`, Bottleneck's dtype for the median of `int8`, file closers that survive `dask.compute`, and
the encoding of NaT as `int16` outside a writer, which raises `OverflowError`.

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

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

The Hilbert EOF is left out because it fails with Dask too.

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

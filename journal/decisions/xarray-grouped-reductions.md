# Overriding xarray's per-group and per-window code

**Problem.** xarray has fast paths for Dask only. For another chunked array it reduces group by group, builds rolling
means from a dozen full-size temporaries, and gathers in `ffill`, `polyfit`, `.dt` and `map_blocks`.

## Options

1. Make launches cheap and leave xarray alone. This is the "without" column below. A day-of-year climatology costs
   1.5 ms per group on 3 MB and 2.3 ms on 379 MB, so the cost is per call and not per byte.
2. Teach flox about our array. It dispatches on Dask and Cubed by type, and would become a dependency.
3. Wrap a few functions of xarray while a client is connected (chosen). This depends on private names, so the version is
   pinned and each wrapper is tested against NumPy-backed xarray.

Each wrapper by itself, 8 executors, milliseconds through the commit, range of three alternating runs, on a machine at a
load average of 30 to 50. Small is 3 MB and large is 379 MB of float32.

| Analysis | Small, without | Small, with | Large, without | Large, with |
| --- | --- | --- | --- | --- |
| Monthly climatology | 58 to 60 | 27 to 55 | 165 to 188 | 63 to 72 |
| Day-of-year climatology | 543 to 694 | 27 to 51 | 837 to 873 | 79 to 167 |
| Daily means of hourly data | 760 to 852 | 21 to 36 | 760 to 1,133 | 46 to 60 |
| Rolling mean of 31 steps | 30 to 62 | 10 to 20 | 503 to 780 | 122 to 141 |
| Linear interpolation | 42 to 65 | 28 to 29 | 253 to 278 | 120 to 158 |
| `polyfit` | 104 to 115 | 33 to 38 | 393 to 525 | 187 to 227 |

## Grouped reductions

A task stacks groups of equal size into one array of shape (group, member, ...) and applies the ordinary reducers to
it, so 1,461 days are a few NumPy calls. The plan depends on where the groups lie:

| Groups | Plan |
| --- | --- |
| Contiguous, or the axis is inside one block | One stage, with tile bounds moved to group bounds |
| Few and scattered (months) | One state per block and group, then a merge |
| Many and scattered (days of the year) | States would be as large as the data, so tasks read whole series for part of the map |

The second plan fails for a file larger than the cluster when blocks are short: with monthly data and a block of a few
steps, every step is its own group and the states outgrow the input. A task now streams several blocks and merges as it
goes, until the states are an eighth of the input or there would be fewer tasks than executors. The first version gave
up if the states of one whole map exceeded a task's share of memory, and a climatology on 64 MiB nodes then raised a
memory error. Tasks now divide the map, and decode each chunk up to 8 times.

Mistake: the first version assumed that each element has one group. `SeasonGrouper(["DJFM", "MAMJ"])` overlaps, and the
means were wrong. A sweep of about 90 expressions against NumPy found it; overlapping groups now take xarray's own path.

## Rolling windows

A running sum is O(1) per element, but it cancels in float32 and one infinity spoils everything after it. Sums of
windows whose lengths double take 8 passes for 31 steps, in strips that stay in the cache, and the same code does `min`
and `max`.

## Coarsening

NumPy reduces a last axis of length 2 with one inner loop per pair. Adding slices instead took the large 2x2 mean from
317 to 397 ms to 71 to 82 ms (separate runs, load average 64 and 31).

## Other findings

- With no Dask installed, `open_zarr` picks the only chunk manager there is. Merely installing this package made it fail
  in programs that never connect, so that one call now falls back to unchunked arrays.
- Without Dask, `quantile` demands a single tile along the dimension; with it, any tiles work.
- `np.vectorize` with a signature cuts strings to one character, which broke `.str` methods.
- Variables of Python objects are returned as NumPy arrays by the chunk manager. They are coordinates in practice.

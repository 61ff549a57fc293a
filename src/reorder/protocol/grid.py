"""Run-length encoded partitions of an axis, and rectangular regions."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import accumulate, chain, groupby, repeat
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.protocol.grid_caches import MAX_HASHED_RUNS, LongPartitionCache, cache_short_grids

Chunks = tuple[tuple[int, int], ...]
"""Partition of one axis as (size, repeat_count) runs. A regular partition has at most two runs."""

Grid = tuple[Chunks, ...]
"""One partition per axis."""

Region = tuple[tuple[int, int], ...]
"""Half-open (start, stop) range per axis."""

Cells = tuple[tuple[int, Region], ...]

MAX_CACHED_CELLS = 256
"""Only the last few splits into more cells are cached. Each cell takes about 200 bytes."""

MAX_EXPLICIT_BOUNDS = 512
"""The bounds of more chunks are computed on demand, which limits what a cache entry retains."""


def encode_chunks(sizes: Iterable[int]) -> Chunks:
    """Return the run-length encoding of explicit chunk sizes."""
    return tuple((int(size), len(list(run))) for size, run in groupby(sizes))


def decode_chunks(chunks: Chunks) -> tuple[int, ...]:
    """Return the explicit chunk sizes."""
    return tuple(chain.from_iterable(repeat(size, count) for size, count in chunks))


def make_regular_chunks(length: int, size: int) -> Chunks:
    """Partition length into chunks of size and one remainder. An empty axis has one empty chunk."""
    if size >= length:
        return ((length, 1),)
    count, remainder = divmod(length, size)
    return ((size, count), (remainder, 1)) if remainder else ((size, count),)


class _RunBounds(Sequence[int]):
    """The bounds of many chunks, in memory that is proportional to the number of runs."""

    def __init__(self, chunks: Chunks) -> None:
        sizes, counts = np.fromiter(chain.from_iterable(chunks), np.int64).reshape(-1, 2).T
        self._sizes = np.append(sizes, 0).data
        self._first_indices = np.cumsum(np.append(0, counts)).data
        self._starts = np.cumsum(np.append(0, sizes * counts)).data

    def __len__(self) -> int:
        return self._first_indices[-1] + 1

    def __getitem__(self, index: Any) -> Any:
        index = range(self._first_indices[-1] + 1)[index]
        if type(index) is range:
            return tuple(map(self.__getitem__, index))
        run = bisect_right(self._first_indices, index) - 1
        return self._starts[run] + (index - self._first_indices[run]) * self._sizes[run]

    def find_chunk(self, index: int) -> int:
        """Return bisect_right(self, index) - 1, without a call of __getitem__ for each step."""
        if (run := bisect_right(self._starts, index) - 1) < 0:
            return -1
        size = self._sizes[run]
        return self._first_indices[run] + ((index - self._starts[run]) // size if size else 0)

    def index(self, value: Any, *_: int) -> int:
        """Sequence.index would visit every earlier bound."""
        if (position := bisect_left(self, value)) == len(self) or self[position] != value:
            raise ValueError(f"value={value} is not a bound")
        return position

    def find_chunks(self, indices: NDArray[np.int64]) -> NDArray[np.int64]:
        """Like find_chunk for each of indices, which lie within the axis."""
        starts, sizes, first_indices = map(np.asarray, (self._starts, self._sizes, self._first_indices))
        runs = starts.searchsorted(indices, "right") - 1
        return np.asarray(first_indices[runs] + (indices - starts[runs]) // sizes[runs])

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        return np.cumsum(np.append(0, np.repeat(self._sizes[:-1], np.diff(self._first_indices))), dtype=dtype)

    def __iter__(self) -> Iterator[int]:
        return iter(self.__array__().data)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and tuple(self) == tuple(other)


def _compute_bounds(chunks: Chunks) -> Sequence[int]:
    if sum([count for _, count in chunks]) > MAX_EXPLICIT_BOUNDS:
        return _RunBounds(chunks)
    return tuple(accumulate(decode_chunks(chunks), initial=0))


_get_short_bounds = lru_cache(maxsize=512)(_compute_bounds)
_get_long_bounds = LongPartitionCache(_compute_bounds).get_value


def get_bounds(chunks: Chunks) -> Sequence[int]:
    """Return the start of each chunk, followed by the length of the axis."""
    return _get_long_bounds(chunks) if len(chunks) > MAX_HASHED_RUNS else _get_short_bounds(chunks)


def has_long_axis(grid: Grid, _: object = None) -> bool:
    for chunks in grid:  # noqa: SIM110, because a generator takes three times as long.
        if len(chunks) > MAX_HASHED_RUNS:
            return True
    return False


def find_chunk_range(bounds: Sequence[int], start: int, stop: int) -> tuple[int, int]:
    """Return the range of the indices of the chunks that hold the elements from start to stop."""
    if type(bounds) is _RunBounds:
        return bounds.find_chunk(start), bounds.find_chunk(stop - 1) + 1
    return bisect_right(bounds, start) - 1, bisect_left(bounds, stop)


def find_chunk_indices(chunks: Chunks, indices: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the chunk of each of indices, in a time that does not follow the number of chunks."""
    if type(bounds := get_bounds(chunks)) is _RunBounds:
        return bounds.find_chunks(indices)
    return np.searchsorted(bounds, indices, "right") - 1


def select_chunks(chunks: Chunks, start: int, stop: int) -> Chunks:
    """Return the chunks whose indices are in the range from start to stop."""
    ends = accumulate([count for _, count in chunks])
    runs = [
        (size, min(stop, end) - max(start, end - count))
        for (size, count), end in zip(chunks, ends, strict=True)
    ]
    return tuple([run for run in runs if run[1] > 0])


def group_chunks(chunks: Chunks, groups: Chunks) -> Chunks:
    """Return the partition whose chunk k joins as many consecutive chunks as the size of group k."""
    bounds, run_ends = get_bounds(chunks), list(accumulate([count for _, count in chunks]))
    runs: list[tuple[int, int]] = []
    index = 0
    for group_size, group_count in groups:
        while group_count:
            count = min(group_count, max(1, (run_ends[bisect_right(run_ends, index)] - index) // group_size))
            size = bounds[index + group_size] - bounds[index]
            runs.append((size, count + runs.pop()[1] if runs and runs[-1][0] == size else count))
            index, group_count = index + count * group_size, group_count - count
    return tuple(runs)


@lru_cache(maxsize=4096)
def _measure_short_grid(grid: Grid) -> tuple[tuple[int, ...], tuple[int, ...]]:
    counts = tuple(sum(count for _, count in chunks) for chunks in grid)
    return counts, tuple(sum(size * count for size, count in chunks) for chunks in grid)


def get_chunk_counts(grid: Grid) -> tuple[int, ...]:
    """Return the number of chunks along each axis."""
    for chunks in grid:
        if len(chunks) > MAX_HASHED_RUNS:
            return tuple([len(get_bounds(item)) - 1 for item in grid])
    return _measure_short_grid(grid)[0]


def get_grid_shape(grid: Grid) -> tuple[int, ...]:
    """Return the length of each axis."""
    for chunks in grid:
        if len(chunks) > MAX_HASHED_RUNS:
            return tuple([get_bounds(item)[-1] for item in grid])
    return _measure_short_grid(grid)[1]


def unravel_index(index: int, counts: tuple[int, ...]) -> tuple[int, ...]:
    """Convert a C-order linear index into one index per axis."""
    indices = []
    for count in reversed(counts):
        index, remainder = divmod(index, count)
        indices.append(remainder)
    return tuple(reversed(indices))


def ravel_index(indices: Iterable[int], counts: tuple[int, ...]) -> int:
    """Convert one index per axis into a C-order linear index."""
    linear_index = 0
    for index, count in zip(indices, counts, strict=True):
        linear_index = linear_index * count + index
    return linear_index


@cache_short_grids(16384, has_long_axis)
def get_cell_region(grid: Grid, index: int) -> Region:
    """Return the region of the grid cell that has the given linear index."""
    indices = unravel_index(index, get_chunk_counts(grid))
    return tuple(
        (bounds[position], bounds[position + 1])
        for bounds, position in zip(map(get_bounds, grid), indices, strict=True)
    )


def split_region(grid: Grid, region: Region) -> Cells:
    """Return (linear index, intersection) for each grid cell that has elements in region."""
    if has_long_axis(grid):
        return _list_cells(grid, region)
    cells = _list_few_cells(grid, region)
    return _list_many_cells(grid, region) if cells is None else cells


@lru_cache(maxsize=1024)
def _list_few_cells(grid: Grid, region: Region) -> Cells | None:
    cells = _list_many_cells(grid, region)
    return cells if len(cells) <= MAX_CACHED_CELLS else None


@lru_cache(maxsize=4)
def _list_many_cells(grid: Grid, region: Region) -> Cells:
    return _list_cells(grid, region)


def _list_cells(grid: Grid, region: Region) -> Cells:
    cells: list[tuple[int, Region]] = [(0, ())]
    for chunks, (start, stop) in zip(grid, region, strict=True):
        bounds = get_bounds(chunks)
        count = len(bounds) - 1
        positions = range(*find_chunk_range(bounds, start, stop))
        ranges = [
            (position, (max(start, bounds[position]), min(stop, bounds[position + 1])))
            for position in positions
        ]
        cells = [
            (index * count + position, (*prefix, overlap))
            for index, prefix in cells
            for position, overlap in ranges
            if overlap[0] < overlap[1]
        ]
    return tuple(cells)


def make_full_region(shape: tuple[int, ...]) -> Region:
    return tuple([(0, length) for length in shape])


def get_region_shape(region: Region) -> tuple[int, ...]:
    return tuple([stop - start for start, stop in region])


@lru_cache(maxsize=4096)
def is_empty_region(region: Region) -> bool:
    return any(start >= stop for start, stop in region)


def contains_region(outer: Region, inner: Region) -> bool:
    return all(a[0] <= b[0] and b[1] <= a[1] for a, b in zip(outer, inner, strict=True))


def intersect_regions(first: Region, second: Region) -> Region:
    """Return the common part, which may be empty."""
    return tuple([(max(a[0], b[0]), min(a[1], b[1])) for a, b in zip(first, second, strict=True)])


def merge_regions(first: Region, second: Region) -> Region:
    """Return the smallest region that contains both."""
    return tuple([(min(a[0], b[0]), max(a[1], b[1])) for a, b in zip(first, second, strict=True)])


def get_region_slices(region: Region) -> tuple[slice, ...]:
    return tuple([slice(start, stop) for start, stop in region])


def select_region(values: NDArray[Any], region: Region) -> NDArray[Any]:
    """Return a view of region, which is an array even if values has no axes."""
    key: Any = (*get_region_slices(region), ...)
    selection: NDArray[Any] = values[key]
    return selection


def get_relative_slices(region: Region, outer: Region) -> tuple[slice, ...]:
    """Return the slices that select region from an array that holds outer."""
    return tuple([slice(a[0] - b[0], a[1] - b[0]) for a, b in zip(region, outer, strict=True)])


def replace_range(region: Region, axis: int, start: int, stop: int) -> Region:
    return (*region[:axis], (start, stop), *region[axis + 1 :])

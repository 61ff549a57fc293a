"""Index arithmetic that maps a region of an expression to the regions of its operands.

A node fetches what a task's region reads, and the task may evaluate it in pieces. A piece must therefore
read nothing that the whole does not.
"""

from collections.abc import Callable, Iterable
from functools import lru_cache
from itertools import pairwise
from math import prod
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    find_chunk_indices,
    get_chunk_counts,
    get_region_shape,
    replace_range,
)
from reorder.protocol.grid_caches import MAX_HASHED_RUNS, cache_by_grid, cache_short_grids

MAX_INDEX_RUNS = 256

MAX_VIEW_SOURCE_ELEMENTS = 1 << 24
"""A sparse view whose bounding box is larger is evaluated in pieces, which bounds the memory of a task."""

MAX_BRIDGED_ELEMENTS = 1 << 20
"""The gaps of a slice of stored data are read too, unless a step skips more elements than this."""

MAX_RESHAPE_SOURCE_ELEMENTS = 1 << 16


Key = tuple[Any, ...]
"""A NumPy index expression."""


def slice_array(values: NDArray[Any], slices: Iterable[slice]) -> NDArray[Any]:
    """Return a view, which is an array even if values has no axes."""
    key: Key = (*slices, ...)
    selection: NDArray[Any] = values[key]
    return selection


@lru_cache(maxsize=4096)
def get_view_source(
    offsets: tuple[int, ...], steps: tuple[tuple[int, ...], ...], region: Region
) -> tuple[Region, tuple[int, ...]]:
    """Return the bounding box of a strided view's region, and the index of its first element in that box."""
    ranges, origin = [], []
    for axis, offset in enumerate(offsets):
        first, below, above = offset, 0, 0
        for row, (start, stop) in zip(steps, region, strict=True):
            if step := row[axis]:
                first += step * start
                if step > 0:
                    above += step * (stop - start - 1)
                else:
                    below -= step * (stop - start - 1)
        ranges.append((first - below, first + above + 1))
        origin.append(below)
    return tuple(ranges), tuple(origin)


@lru_cache(maxsize=4096)
def split_view_region(
    offsets: tuple[int, ...], steps: tuple[tuple[int, ...], ...], region: Region
) -> list[Region]:
    return split_sparse_region(
        region, lambda piece: get_view_source(offsets, steps, piece)[0], MAX_VIEW_SOURCE_ELEMENTS
    )


@lru_cache(maxsize=1024)
def find_sparse_axes(steps: tuple[tuple[int, ...], ...], base_shape: tuple[int, ...]) -> list[int]:
    """Return the axes of a view along which each index is read by itself."""
    return [
        axis
        for axis, row in enumerate(steps)
        if any(
            (abs(step) - 1) * prod(base_shape[index + 1 :]) > MAX_BRIDGED_ELEMENTS
            for index, step in enumerate(row)
        )
    ]


def split_region_by_index(region: Region, axes: list[int]) -> list[Region]:
    pieces = [region]
    for axis in axes:
        pieces = [
            replace_range(piece, axis, index, index + 1) for piece in pieces for index in range(*region[axis])
        ]
    return pieces


def get_broadcast_region(operand_shape: tuple[int, ...], shape: tuple[int, ...], region: Region) -> Region:
    """Return the region of an operand that broadcasts to region of shape."""
    if operand_shape == shape:
        return region
    trailing = region[len(region) - len(operand_shape) :]
    return tuple([(0, 1) if size == 1 else span for size, span in zip(operand_shape, trailing, strict=True)])


def get_strided_overlap(
    starts: tuple[int, ...], steps: tuple[int, ...], counts: tuple[int, ...], region: Region
) -> tuple[Region, tuple[slice, ...]]:
    """Return the i for which starts + i * steps lies in region, and those elements as slices of region."""
    ranges, slices = [], []
    for start, step, count, (low, high) in zip(starts, steps, counts, region, strict=True):
        first, last = max(0, -((start - low) // step)), min(count, -((start - high) // step))
        ranges.append((first, last))
        slices.append(slice(start + first * step - low, start + (last - 1) * step - low + 1, step))
    return tuple(ranges), tuple(slices)


class IndexRun(NamedTuple):
    """result[positions] is source[start:stop][selector]."""

    start: int
    stop: int
    positions: slice | NDArray[np.intp]
    selector: slice | NDArray[np.intp]


def _compact_indices(indices: NDArray[np.intp]) -> slice | NDArray[np.intp]:
    """Return an increasing arithmetic progression as a slice, which selects without a copy."""
    step = int(indices[1] - indices[0]) if len(indices) > 1 else 1
    is_progression = step > 0 and (len(indices) < 3 or (indices[1:] - indices[:-1] == step).all())
    return slice(int(indices[0]), int(indices[-1]) + 1, step) if is_progression else indices


@lru_cache(maxsize=1024)
def _group_indices(index_bytes: bytes, max_run_count: int) -> list[IndexRun]:
    indices = np.frombuffer(index_bytes, np.int64)
    if max_run_count == 1:
        start = int(indices.min())
        return [IndexRun(start, int(indices.max()) + 1, slice(None), _compact_indices(indices - start))]
    order = np.argsort(indices, kind="stable")
    ordered, shift = indices[order], 0
    while np.count_nonzero(is_break := np.diff(ordered >> shift)) >= max_run_count:
        shift += 1
    return _make_runs(indices, order, np.flatnonzero((is_break > 0) & (np.diff(ordered) > 1)))


def _make_runs(
    indices: NDArray[np.int64], order: NDArray[np.intp], breaks: NDArray[np.intp]
) -> list[IndexRun]:
    """order sorts indices, and a run ends at each position of order in breaks."""
    runs = []
    for members in np.split(order, breaks + 1):
        start, positions = int(indices[members[0]]), np.sort(members)
        selector = _compact_indices(indices[positions] - start)
        runs.append(IndexRun(start, int(indices[members[-1]]) + 1, _compact_indices(positions), selector))
    return runs


def group_indices(index_bytes: bytes, max_run_count: int = MAX_INDEX_RUNS) -> list[IndexRun]:
    """Cover int64 indices with at most max_run_count ranges.

    A range bridges gaps only within a cell, of the least power of two that keeps the count. The ranges of a
    subset of the indices therefore lie within those of the whole.
    """
    is_cached = len(index_bytes) <= 1 << 14
    return (_group_indices if is_cached else _group_indices.__wrapped__)(index_bytes, max_run_count)


@cache_short_grids(16, lambda _, cells: len(cells) > MAX_HASHED_RUNS)
def group_indices_by_cell(index_bytes: bytes, cells: Chunks) -> list[IndexRun]:
    """Cover int64 indices with one range per cell, or for several cells in which they have no gap."""
    indices = np.frombuffer(index_bytes, np.int64)
    order = np.argsort(indices, kind="stable")
    is_bound = np.diff(find_chunk_indices(cells, ordered := indices[order])) > 0
    is_gap, bounds = np.diff(ordered) > 1, np.flatnonzero(is_bound)
    is_sparse = np.bincount(is_bound.cumsum()[is_gap & ~is_bound], minlength=len(bounds) + 1) > 0
    return _make_runs(indices, order, bounds[is_gap[bounds] | is_sparse[:-1] | is_sparse[1:]])


def split_sparse_region(region: Region, get_source: Callable[[Region], Region], limit: int) -> list[Region]:
    """Halve region until no piece has a source region above limit elements and several times its own size."""

    def count_source(piece: Region) -> int:
        return prod(get_region_shape(get_source(piece)))

    if count_source(region) <= max(limit, 3 * prod(get_region_shape(region))):
        return [region]

    def halve_axis(axis: int) -> list[Region]:
        start, stop = region[axis]
        return [replace_range(region, axis, *span) for span in pairwise((start, (start + stop) // 2, stop))]

    def count_split_source(axis: int) -> tuple[int, int]:
        """Often no halving gains by itself. The second item is what repeating it on this axis would reach."""
        start, stop = region[axis]
        plane = replace_range(region, axis, start, start + 1)
        return sum(map(count_source, halve_axis(axis))), count_source(plane) * (stop - start)

    axis = min(
        (axis for axis, (start, stop) in enumerate(region) if stop - start > 1), key=count_split_source
    )
    return [piece for half in halve_axis(axis) for piece in split_sparse_region(half, get_source, limit)]


def find_cell_indices(cells: Grid, points: NDArray[np.int64]) -> Any:
    positions = [find_chunk_indices(chunks, row) for chunks, row in zip(cells, points, strict=True)]
    return np.ravel_multi_index(positions, get_chunk_counts(cells))


@cache_by_grid(maxsize=16)
def group_points(
    point_bytes: bytes, start: int, stop: int, cells: Grid
) -> list[tuple[Region, NDArray[np.intp], tuple[NDArray[np.int64], ...]]]:
    """Group points start to stop by cell. Return (bounding box, positions, indices in the box) per group."""
    if start == stop:
        return []
    points = np.frombuffer(point_bytes, np.int64).reshape(len(cells), -1)[:, start:stop]
    cell_indices = find_cell_indices(cells, points)
    order = np.argsort(cell_indices, kind="stable")
    groups = []
    for positions in np.split(order, np.flatnonzero(np.diff(cell_indices[order])) + 1):
        members = points[:, positions]
        lows = members.min(axis=1)
        box = tuple(zip(lows.tolist(), (members.max(axis=1) + 1).tolist(), strict=True))
        groups.append((box, positions, tuple(members - lows[:, None])))
    return groups


def pair_reshape_axes(source: tuple[int, ...], target: tuple[int, ...]) -> list[tuple[range, range]]:
    """Split two non-empty shapes of equal size into the smallest groups of axes with equal products."""
    groups = []
    source_start = target_start = 0
    while source_start < len(source) or target_start < len(target):
        source_stop, target_stop = source_start, target_start
        source_is_unit = source_start < len(source) and source[source_start] == 1
        target_is_unit = target_start < len(target) and target[target_start] == 1
        if source_is_unit or target_is_unit:
            source_stop, target_stop = source_start + source_is_unit, target_start + target_is_unit
        else:
            source_stop, target_stop = source_start + 1, target_start + 1
            while difference := prod(source[source_start:source_stop]) - prod(
                target[target_start:target_stop]
            ):
                source_stop, target_stop = source_stop + (difference < 0), target_stop + (difference > 0)
        groups.append((range(source_start, source_stop), range(target_start, target_stop)))
        source_start, target_start = source_stop, target_stop
    return groups


class ReshapeSource(NamedTuple):
    """Recipe: read region, reshape to group_shape, slice, reshape to outer_shape, slice."""

    region: Region
    group_shape: tuple[int, ...]
    group_slices: tuple[slice, ...]
    outer_shape: tuple[int, ...]
    outer_slices: tuple[slice, ...]


def _cover_flat_range(shape: tuple[int, ...], start: int, stop: int) -> tuple[Region, int, int]:
    """Return the smallest C-contiguous box that contains a flat range, and the flat range of that box."""
    ranges: list[tuple[int, int]] = []
    origin = 0
    for axis in range(len(shape)):
        stride = prod(shape[axis + 1 :])
        low, high = (start - origin) // stride, (stop - origin - 1) // stride + 1
        ranges.append((low, high))
        if high - low > 1:
            ranges.extend((0, length) for length in shape[axis + 1 :])
            return tuple(ranges), origin + low * stride, origin + high * stride
        origin += low * stride
    return tuple(ranges), origin, origin + 1


@lru_cache(maxsize=1024)
def get_reshape_source(source: tuple[int, ...], target: tuple[int, ...], region: Region) -> ReshapeSource:
    """Plan the evaluation of one region of a reshape from shape source to shape target."""
    source_region: Region = ()
    outer_region: Region = ()
    group_shape, group_slices = [], []
    for source_axes, target_axes in pair_reshape_axes(source, target):
        first = last = 0
        for axis in target_axes:
            first, last = first * target[axis] + region[axis][0], last * target[axis] + region[axis][1] - 1
        outer, start, stop = _cover_flat_range(target[target_axes.start : target_axes.stop], first, last + 1)
        box, box_start, box_stop = _cover_flat_range(
            source[source_axes.start : source_axes.stop], start, stop
        )
        source_region += box
        outer_region += outer
        group_shape.append(box_stop - box_start)
        group_slices.append(slice(start - box_start, stop - box_start))
    return ReshapeSource(
        source_region,
        tuple(group_shape),
        tuple(group_slices),
        tuple(stop - start for start, stop in outer_region),
        tuple(slice(a[0] - b[0], a[1] - b[0]) for a, b in zip(region, outer_region, strict=True)),
    )


@lru_cache(maxsize=256)
def split_reshape_region(source: tuple[int, ...], target: tuple[int, ...], region: Region) -> list[Region]:
    return split_sparse_region(
        region, lambda piece: get_reshape_source(source, target, piece).region, MAX_RESHAPE_SOURCE_ELEMENTS
    )

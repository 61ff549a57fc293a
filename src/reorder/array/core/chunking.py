"""Chooses tile grids: from the user's chunks= argument, and for the results of operations."""

import operator
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import pairwise
from math import prod
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from reorder.primitives.regions import pair_reshape_axes
from reorder.protocol.grid import (
    Chunks,
    Grid,
    encode_chunks,
    get_bounds,
    get_chunk_counts,
    make_regular_chunks,
)

AUTO_TILE_BYTES = 16 << 20
"""Upper bound on the size of a tile chosen by chunks="auto"."""


def make_single_tile(shape: Sequence[int]) -> Grid:
    return tuple([((length, 1),) for length in shape])


def get_max_chunk(chunks: Chunks) -> int:
    return max(chunks)[0]


def get_tile_elements(tiles: Iterable[Chunks]) -> int:
    """Return the element count of the largest tile."""
    return prod([max(chunks)[0] for chunks in tiles])


def merge_runs(runs: Iterable[tuple[int, int]]) -> Chunks:
    """Return runs in canonical form: without empty chunks, and with equal neighbors merged."""
    merged: list[tuple[int, int]] = []
    for size, count in runs:
        if size and count:
            merged.append((size, count + merged.pop()[1] if merged and merged[-1][0] == size else count))
    return tuple(merged) or ((0, 1),)


def normalize_chunks(
    chunks: Any,
    shape: tuple[int, ...],
    dtype: np.dtype[Any],
    previous: Grid | None = None,
    limit: int | None = None,
) -> Grid:
    """Return the grid for a chunks= argument.

    chunks is one entry for all axes, a sequence with one entry per axis, or a dict keyed by axis. An entry is
    a size, -1 (the whole axis), a sequence of sizes, "auto", or None (as in previous, else the whole axis).
    "auto" chooses tiles of at most limit bytes, which are multiples of previous where those are smaller.
    """
    if chunks is None:
        chunks = "auto" if previous is None else None
    if isinstance(chunks, Mapping):
        by_axis = {normalize_axis_index(axis, len(shape)): entry for axis, entry in chunks.items()}
        entries = [by_axis.get(axis) for axis in range(len(shape))]
    elif isinstance(chunks, str) or not np.iterable(chunks):
        entries = [chunks] * len(shape)
    else:
        entries = list(chunks)
        if len(shape) == 1 and len(entries) > 1 and not any(map(np.iterable, entries)):
            entries = [entries]
        if len(entries) != len(shape):
            raise ValueError(f"chunks={chunks} has {len(entries)} entries, but shape={shape}")
    defaults = previous or make_single_tile(shape)
    grid = [_normalize_entry(*arguments) for arguments in zip(entries, shape, defaults, strict=True)]
    element_limit = (limit or AUTO_TILE_BYTES) // max(1, dtype.itemsize)
    return _fill_auto_axes(grid, shape, previous, element_limit)


def _normalize_entry(entry: Any, length: int, default: Chunks) -> Chunks | None:
    if entry is None:
        return default
    if isinstance(entry, str):
        if entry != "auto":
            raise ValueError(f"the only string accepted in chunks is 'auto', not {entry!r}")
        return None
    if np.iterable(entry):
        sizes = [operator.index(size) for size in entry]
        if sum(sizes) != length or min(sizes, default=0) < 0:
            raise ValueError(f"chunk sizes {tuple(sizes)} do not partition an axis of length={length}")
        return merge_runs(encode_chunks(sizes))
    size = operator.index(entry)
    if size < -1 or (size == 0 and length):
        raise ValueError(f"a chunk size must be positive or -1, not {size}")
    return make_regular_chunks(length, length if size == -1 else size)


def _fill_auto_axes(
    grid: list[Chunks | None], shape: tuple[int, ...], previous: Grid | None, element_limit: int
) -> Grid:
    """Resolve the None entries. The trailing axes grow first, which keeps tiles contiguous."""
    budget = max(1, element_limit // max(1, get_tile_elements(filter(None, grid))))
    auto_axes = [axis for axis, chunks in enumerate(grid) if chunks is None]
    units = {axis: max(1, get_max_chunk(previous[axis])) if previous else 1 for axis in auto_axes}
    for axis in auto_axes:
        units[axis] = max(1, min(units[axis], budget * units[axis] // prod(units.values())))
    for axis in reversed(auto_axes):
        size = units[axis] * max(1, budget // prod(units.values()))
        units[axis] = max(1, min(size, shape[axis]))
        grid[axis] = make_regular_chunks(shape[axis], size)
    return tuple(filter(None, grid))


def fit_tiles(shape: Sequence[int], element_limit: int) -> Grid:
    """Return C-contiguous tiles of at most element_limit elements."""
    return _fill_auto_axes([None] * len(shape), tuple(shape), None, element_limit)


@lru_cache(maxsize=4096)
def slice_chunks(chunks: Chunks, start: int, step: int, count: int) -> Chunks:
    """Return the chunks of the count elements at start + i * step."""
    if count <= 1:
        return ((count, 1),)
    if step < 0:
        return slice_chunks(chunks, start + step * (count - 1), -step, count)[::-1]
    if step > 1:
        counts = [min(count, max(0, -((start - bound) // step))) for bound in get_bounds(chunks)]
        return merge_runs((high - low, 1) for low, high in pairwise(counts))
    runs: list[tuple[int, int]] = []
    for size, repeat_count in chunks:
        available = size * repeat_count - start
        if available > 0:
            length = min(count, available)
            head = min(length, -start % size)
            runs += [(head, 1), (size, (length - head) // size), ((length - head) % size, 1)]
            count -= length
            if not count:
                break
        start = max(0, -available)
    return merge_runs(runs)


@lru_cache(maxsize=256)
def reshape_tiles(tiles: Grid, source: tuple[int, ...], target: tuple[int, ...]) -> Grid:
    """Return tiles for a reshape that have about as many elements as the source's."""
    if 0 in source:
        return make_single_tile(target)
    grid: list[Chunks] = []
    for source_axes, target_axes in pair_reshape_axes(source, target):
        group = tiles[source_axes.start : source_axes.stop]
        if len(source_axes) == len(target_axes) == 1:
            grid += group
        else:
            grid += fit_tiles(target[target_axes.start : target_axes.stop], get_tile_elements(group))
    return tuple(grid)


@lru_cache(maxsize=256)
def subdivide_tiles(tiles: Grid, factor: int) -> Grid:
    """Return about factor times as many tiles, by splitting the leading axes first."""
    grid = []
    for chunks in tiles:
        size = get_max_chunk(chunks)
        split_count = min(factor, size)
        if split_count > 1:
            chunks = make_regular_chunks(get_bounds(chunks)[-1], -(-size // split_count))
            factor = -(-factor // split_count)
        grid.append(chunks)
    return tuple(grid)


def count_tiles(tiles: Grid) -> int:
    return prod(get_chunk_counts(tiles))

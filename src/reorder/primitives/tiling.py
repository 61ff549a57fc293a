"""Derives tile grids from other grids: for slices, reshapes, views and size limits."""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import pairwise
from math import prod

import numpy as np

from reorder.primitives.regions import pair_reshape_axes
from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    encode_chunks,
    get_bounds,
    get_chunk_counts,
    make_regular_chunks,
)
from reorder.protocol.grid_caches import cache_by_grid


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


def unify_tiles(axes: Iterable[Chunks]) -> Chunks:
    """Split an axis at every bound that any of axes has. They must have one length."""
    bounds = sorted({bound for chunks in axes for bound in get_bounds(chunks)})
    return encode_chunks([stop - start for start, stop in pairwise(bounds)] or [0])


def fill_auto_axes(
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
    return fill_auto_axes([None] * len(shape), tuple(shape), None, element_limit)


@cache_by_grid(maxsize=4096)
def slice_chunks(chunks: Chunks, start: int, step: int, count: int) -> Chunks:
    """Return the chunks of the count elements at start + i * step."""
    if count <= 1:
        return ((count, 1),)
    if step < 0:
        return slice_chunks(chunks, start + step * (count - 1), -step, count)[::-1]
    if step > 1:
        covered = slice_chunks(chunks, start, 1, step * (count - 1) + 1)
        sizes = np.diff(-(-np.asarray(get_bounds(covered)) // step))
        return encode_chunks(sizes[sizes > 0].tolist())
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


@cache_by_grid(maxsize=256)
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


@cache_by_grid(maxsize=256)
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


@lru_cache(maxsize=1024)
def _get_source_axes(steps: tuple[tuple[int, ...], ...]) -> tuple[int, ...]:
    """Return the first base axis that each axis advances, or -1."""
    return tuple(next((axis for axis, step in enumerate(row) if step), -1) for row in steps)


def get_strided_tiles(
    tiles: Grid, shape: tuple[int, ...], offsets: tuple[int, ...], steps: tuple[tuple[int, ...], ...]
) -> Grid:
    """Return the tiles of a strided view. Of the axes that advance one base axis, the longest is tiled."""
    if 0 in shape:
        return make_single_tile(shape)
    sources = _get_source_axes(steps)
    grid = list(make_single_tile(shape))
    for source in set(sources) - {-1}:
        axis = max((axis for axis, other in enumerate(sources) if other == source), key=shape.__getitem__)
        grid[axis] = slice_chunks(tiles[source], offsets[source], steps[axis][source], shape[axis])
    return tuple(grid)


def get_box_region(tiles: Grid, box: Region) -> Region:
    """Convert ranges of tile indices into ranges of elements."""
    return tuple(
        [
            (bounds[start], bounds[stop])
            for bounds, (start, stop) in zip(map(get_bounds, tiles), box, strict=True)
        ]
    )


def slice_grid(tiles: Grid, region: Region) -> Grid:
    return tuple(
        [
            slice_chunks(chunks, start, 1, stop - start)
            for chunks, (start, stop) in zip(tiles, region, strict=True)
        ]
    )


def split_chunks(chunks: Chunks, max_length: int) -> Chunks:
    """Split each of chunks into nearly equal parts of at most max_length."""
    runs: list[tuple[int, int]] = []
    for length, count in chunks:
        parts = make_regular_chunks(length, -(-length // -(-length // max_length)))
        runs += [(parts[0][0], parts[0][1] * count)] if len(parts) == 1 else parts * count
    return tuple(runs)

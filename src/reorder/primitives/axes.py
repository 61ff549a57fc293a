"""Relates the axes of an operand or a result to the tiles of a loop."""

from functools import lru_cache

from msgspec import Struct

from reorder.protocol.grid import Chunks, Grid, Region, get_bounds, has_long_axis
from reorder.protocol.grid_caches import MAX_HASHED_RUNS, cache_short_grids


class AxisMap(Struct, frozen=True, array_like=True, gc=False):
    """Ties an axis of an operand or output to an axis of the loop."""

    loop_axis: int
    chunks: Chunks | None = None
    """Chunk k belongs to tile k of the loop axis, and may be empty. None means the loop's own tiles."""
    before: int = 0
    """Halo, for operands only. It is clipped at the ends of the axis."""
    after: int = 0


Axes = tuple[AxisMap | None, ...]
"""One entry per axis. None means that every tile sees the whole axis."""


@lru_cache(maxsize=64)
def make_identity_axes(ndim: int) -> tuple[AxisMap, ...]:
    return tuple(AxisMap(axis) for axis in range(ndim))


def has_long_chunks(tiles: Grid, tile_ranges: Region, axes: Axes, shape: tuple[int, ...]) -> bool:
    """Return whether these arguments of map_tile_ranges are too slow to hash."""
    for axis_map in axes:
        if axis_map is not None and axis_map.chunks and len(axis_map.chunks) > MAX_HASHED_RUNS:
            return True
    return has_long_axis(tiles)


@cache_short_grids(16384, has_long_chunks)
def map_tile_ranges(tiles: Grid, tile_ranges: Region, axes: Axes, shape: tuple[int, ...]) -> Region:
    """Return the region of an array of shape that corresponds to a box of the loop's tiles."""
    ranges = []
    for axis_map, length in zip(axes, shape, strict=True):
        if axis_map is None:
            ranges.append((0, length))
        else:
            bounds = get_bounds(axis_map.chunks or tiles[axis_map.loop_axis])
            first, last = tile_ranges[axis_map.loop_axis]
            ranges.append(
                (max(0, bounds[first] - axis_map.before), min(length, bounds[last] + axis_map.after))
            )
    return tuple(ranges)

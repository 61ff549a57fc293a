"""Enumerates the tiles of a block, and divides the block's arrays among them."""

from collections.abc import Callable, Iterator
from itertools import product
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from reorder.primitives.axes import has_long_chunks
from reorder.primitives.regions import slice_array
from reorder.primitives.stage import Axes, Stage, map_tile_ranges
from reorder.protocol.grid import (
    Grid,
    Region,
    get_bounds,
    get_chunk_counts,
    get_region_shape,
    has_long_axis,
    ravel_index,
)
from reorder.protocol.grid_caches import cache_short_grids

MAX_MERGED_ROW_BYTES = 1024
MIN_MERGED_ROW_COUNT = 256
PIECE_BYTES = 1 << 17

PieceConsumer = Callable[[NDArray[Any]], None]


def iterate_tiles(stage: Stage, tile_ranges: Region) -> Iterator[tuple[int, Region]]:
    counts = get_chunk_counts(stage.loop.tiles)
    for index in product(*[range(*span) for span in tile_ranges]):
        yield ravel_index(index, counts), tuple([(position, position + 1) for position in index])


def allocate_scratch_outputs(stage: Stage, tile_ranges: Region) -> list[NDArray[Any]]:
    """Allocate outputs for one tile. An axis with one element per block also has one for a single tile."""
    arrays = []
    for output in stage.outputs:
        region = map_tile_ranges(stage.loop.tiles, tile_ranges, output.axes, output.version.shape)
        shape = [
            1
            if axis and axis.chunks and not stage.per_tile and _is_per_block(stage, axis.loop_axis, size)
            else span
            for axis, size, span in zip(
                output.axes, output.version.shape, get_region_shape(region), strict=True
            )
        ]
        arrays.append(np.empty(shape, output.version.dtype))
    return arrays


def _is_per_block(stage: Stage, loop_axis: int, length: int) -> bool:
    return length == get_chunk_counts(stage.loop.blocks)[loop_axis]


@cache_short_grids(256, has_long_chunks)
def _get_tile_slices(
    tiles: Grid, tile_ranges: Region, axes: Axes, shape: tuple[int, ...]
) -> list[list[slice]]:
    """Return, for each axis of a block's values, the slice of each of its tiles."""
    region = map_tile_ranges(tiles, tile_ranges, axes, shape)
    slices: list[list[slice]] = []
    for axis_map, length, (origin, _) in zip(axes, shape, region, strict=True):
        if axis_map is None:
            slices.append([slice(None)])
            continue
        bounds = get_bounds(axis_map.chunks or tiles[axis_map.loop_axis])
        spans = (
            (max(0, bounds[index] - axis_map.before), min(length, bounds[index + 1] + axis_map.after))
            for index in range(*tile_ranges[axis_map.loop_axis])
        )
        slices.append([slice(start - origin, stop - origin) for start, stop in spans])
    return slices


@cache_short_grids(64, has_long_axis)
def get_tile_indices(tiles: Grid, tile_ranges: Region) -> list[int]:
    indices = [0]
    for count, span in zip(get_chunk_counts(tiles), tile_ranges, strict=True):
        indices = [index * count + position for index in indices for position in range(*span)]
    return indices


def split_tiles(
    stage: Stage, tile_ranges: Region, axes: Axes, shape: tuple[int, ...], values: NDArray[Any]
) -> Iterator[NDArray[Any]]:
    """Yield the view of a block's values for each tile, in C order of the loop."""
    slices = _get_tile_slices(stage.loop.tiles, tile_ranges, axes, shape)
    if axes and [axis.loop_axis for axis in axes if axis is not None] == list(range(len(tile_ranges))):
        return map(values.__getitem__, product(*slices))
    return (
        slice_array(
            values,
            [row[index[axis.loop_axis] if axis else 0] for row, axis in zip(slices, axes, strict=True)],
        )
        for index in product(*map(range, get_region_shape(tile_ranges)))
    )


def compact_tile(values: NDArray[Any], is_writable: bool = False) -> NDArray[Any]:
    """Return read-only values without gaps in memory, keeping the order of the axes and any broadcasting.

    NumPy rounds a sum over a strided view differently, and a tile's strides depend on its block.
    With is_writable, a result that is a contiguous copy is writable.
    """
    if values.flags.forc:
        return values
    distinct, strides = values, values.strides
    if 0 in strides or len(set(strides)) < len(strides):
        distinct = values[tuple([slice(None) if stride else slice(1) for stride in strides])]
        low, high = byte_bounds(distinct)
        if high - low <= distinct.nbytes:  # It has no gaps, or its elements overlap as sliding windows do.
            return values
    copy = np.empty_like(distinct)
    copy_rows(copy, distinct)
    copy.flags.writeable = is_writable and copy.flags.forc and copy.shape == values.shape
    return copy if copy.shape == values.shape else np.broadcast_to(copy, values.shape)


def make_c_contiguous(values: NDArray[Any]) -> NDArray[Any]:
    """Return read-only values in C order."""
    if values.flags.c_contiguous:
        return values
    copy_rows(copy := np.empty(values.shape, values.dtype), values)
    copy.flags.writeable = False
    return copy


def copy_rows(target: NDArray[Any], values: NDArray[Any]) -> None:
    """Copy values of the same shape and dtype. Short rows move as single elements, which is faster.

    NumPy calls its inner loop once per row, and the rows of a tile inside its block are short.
    """
    if not (target.flags.forc and values.flags.forc):
        target, values = _merge_rows(target, values)
    target[...] = values


def _merge_rows(target: NDArray[Any], values: NDArray[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
    length, itemsize = (values.shape or (0,))[-1], values.itemsize
    if (
        values.size >= MIN_MERGED_ROW_COUNT * length
        and itemsize < length * itemsize <= MAX_MERGED_ROW_BYTES
        and values.strides[-1] == target.strides[-1] == itemsize
        and not values.dtype.hasobject
    ):
        row_dtype = np.dtype((np.void, length * itemsize))
        return target.view(row_dtype), values.view(row_dtype)
    return target, values


def copy_in_pieces(consume_piece: PieceConsumer, target: NDArray[Any], values: NDArray[Any]) -> None:
    """Copy values into the contiguous target, and pass on each piece of it before it leaves the cache."""
    if target.nbytes <= PIECE_BYTES:
        target[...] = values
        consume_piece(target)
        return
    if values.flags.c_contiguous:
        target, values = target.reshape(-1), values.reshape(-1)
    step = max(1, PIECE_BYTES * len(target) // target.nbytes)
    for start in range(0, len(target), step):
        (piece := target[start : start + step])[...] = values[start : start + step]
        consume_piece(piece)


def consume_in_groups(
    consume_piece: PieceConsumer, output: NDArray[Any], targets: Iterator[NDArray[Any]]
) -> Iterator[NDArray[Any]]:
    """Yield the consecutive tiles of output. Each must be written before the next is requested."""
    group_length, start, stop = max(1, PIECE_BYTES * len(output) // output.nbytes), 0, 0
    for target in targets:
        yield target
        stop += len(target)
        if stop - start >= group_length or stop == len(output):
            consume_piece(output[start:stop])
            start = stop


def has_consecutive_tiles(axes: Axes, tile_ranges: Region) -> bool:
    """Return whether the tiles of an array are slices of its block along the first axis alone."""
    split_axes = [axis for axis, (start, stop) in enumerate(tile_ranges) if stop - start > 1]
    leading_axes = [axis.loop_axis for axis in axes[:1] if axis is not None]
    is_used_once = sum(axis is not None and axis.loop_axis in split_axes for axis in axes) == 1
    return not split_axes or (split_axes == leading_axes and is_used_once)

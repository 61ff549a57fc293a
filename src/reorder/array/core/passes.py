"""Divides a consumer of a file into passes, if its tiles cut across the chunks and the data does not fit.

A pass is a launch over a slab of the consumer's tiles. It buffers its part of each such operand in blocks of
whole chunks, from which the tasks then read. Slabs follow the C order of tiles, so the first error is that of
the least failing tile.
"""

from collections.abc import Sequence
from math import prod
from typing import Any

from msgspec.structs import replace

from reorder.array.core.materialization import MaterializationPolicy, get_nbytes
from reorder.array.core.redistribution import iterate_slabs, store_file_chunks
from reorder.array.core.views import select_region_expression
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import Concatenate, Expression, Overlay, Stored, has_source
from reorder.primitives.payload import Payload
from reorder.primitives.remote import reads_remote_source
from reorder.primitives.stage import AxisMap, Loop, Operand, map_tile_ranges
from reorder.primitives.tiling import get_box_region, slice_grid
from reorder.protocol.grid import (
    Grid,
    Region,
    encode_chunks,
    get_chunk_counts,
    get_grid_shape,
    get_region_shape,
    group_chunks,
    select_chunks,
)
from reorder.protocol.version import encode_dtype


def is_operand_amplified(policy: MaterializationPolicy, loop: Loop, operand: Operand) -> bool:
    """Return whether too many blocks of loop would decode the same file chunks of operand."""
    if not has_source(operand.expression):
        return False
    blocks = [
        ((length, 1),)
        if axis is None
        else group_chunks(axis.chunks or loop.tiles[axis.loop_axis], loop.blocks[axis.loop_axis])
        for axis, length in zip(operand.axes, operand.expression.shape, strict=True)
    ]
    return policy.is_amplified(operand.expression, tuple(blocks))


def find_buffered_operands(
    policy: MaterializationPolicy, loop: Loop, operands: Sequence[Operand], per_tile: bool
) -> list[int]:
    """Return the indices of the operands that an earlier stage should read. User code has no network."""
    return [
        index
        for index, operand in enumerate(operands)
        if is_operand_amplified(policy, loop, operand)
        or (per_tile and reads_remote_source(operand.expression))
    ]


def plan_passes(
    policy: MaterializationPolicy, tiles: Grid, buffered: Sequence[Operand], outputs: Sequence[OutputSpec]
) -> list[Region]:
    """Return the box of tiles of each pass, or nothing if one launch should do all the work."""
    nbytes = sum(get_nbytes(operand.expression) for operand in buffered)
    buffer_bytes = policy.get_buffer_bytes(sum(prod(spec.shape) * spec.dtype.itemsize for spec in outputs))
    if not 0 < buffer_bytes < nbytes:
        return []
    return list(iterate_slabs(tiles, prod(get_grid_shape(tiles)) * buffer_bytes // nbytes))


def add_pass(
    launch: Launch,
    whole_loop: Loop,
    box: Region,
    kernel: Payload,
    operands: Sequence[Operand],
    buffered: Sequence[int],
    outputs: Sequence[OutputSpec],
    **stage_options: Any,
) -> list[Stored]:
    """Add the stages that run the tiles in box under their indices in whole_loop. Return their results."""
    tiles = whole_loop.tiles
    slab_tiles = slice_grid(tiles, get_box_region(tiles, box))
    planned, buffers = list(operands), []
    for index in buffered:
        expression, axes = operands[index].expression, operands[index].axes
        region, ndim = operands[index].get_region(whole_loop, box), len(axes)
        buffer = store_file_chunks(launch, select_region_expression(expression, region), slab_tiles)
        buffers.append(Operand(buffer, (None,) * ndim))
        starts, dtype_code = tuple(start for start, _ in region), encode_dtype(expression.dtype)
        planned[index] = Operand(
            Overlay(expression.shape, dtype_code, (expression, buffer), starts, (1,) * ndim), axes
        )
    slab_loop = launch.plan_loop(slab_tiles, buffers, per_tile=True)
    loop = replace(slab_loop, tiles=tiles, origin=tuple(start for start, _ in box))
    launch.reported_operands[len(launch.stages)] = tuple(operands)
    return launch.add_stage(
        loop, kernel, planned, [_restrict_output(spec, tiles, box) for spec in outputs], **stage_options
    )


def _restrict_output(output: OutputSpec, tiles: Grid, box: Region) -> OutputSpec:
    """Return output with empty chunks for the tiles outside box."""
    counts = get_chunk_counts(tiles)

    def restrict_axis(axis: AxisMap) -> AxisMap:
        start, stop = box[axis.loop_axis]
        runs = (
            (0, start),
            *select_chunks(axis.chunks or tiles[axis.loop_axis], start, stop),
            (0, counts[axis.loop_axis] - stop),
        )
        return AxisMap(axis.loop_axis, tuple(run for run in runs if run[1]))

    shape = get_region_shape(map_tile_ranges(tiles, box, output.axes, output.shape))
    return OutputSpec(shape, output.dtype, tuple(axis and restrict_axis(axis) for axis in output.axes))


def join_passes(
    parts: Sequence[tuple[Region, Expression]], output: OutputSpec, loop_axis: int = 0
) -> Expression:
    """Return the whole output from (box, result) of each pass."""
    if len(parts) == 1:
        return parts[0][1]
    groups: dict[tuple[int, int], list[tuple[Region, Expression]]] = {}
    for part in parts:
        groups.setdefault(part[0][loop_axis], []).append(part)
    pieces = [join_passes(group, output, loop_axis + 1) for group in groups.values()]
    if len(pieces) == 1:
        return pieces[0]
    axis = next(axis for axis, item in enumerate(output.axes) if item and item.loop_axis == loop_axis)
    lengths = [piece.shape[axis] for piece in pieces]
    shape = (*pieces[0].shape[:axis], sum(lengths), *pieces[0].shape[axis + 1 :])
    return Concatenate(shape, encode_dtype(output.dtype), tuple(pieces), axis, encode_chunks(lengths))

"""Lowers a function that is additive over some axes to one partial result per block, and their sum."""

from collections.abc import Callable, Sequence
from math import isqrt, prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import (
    Labels,
    add_blockwise,
    choose_loop_tiles,
    get_output_tiles,
    make_operands,
)
from reorder.array.core.lowering import (
    Input,
    Tiled,
    create_array,
    find_session,
    load_input,
    pack_cached,
    pack_kernel,
)
from reorder.array.core.streaming import PieceGrid, plan_pieces, plan_streaming_loop
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.execution import RegionReader, TaskContext
from reorder.primitives.expressions import Stored, has_source
from reorder.primitives.planning import ClusterShape, make_per_block_chunks, plan_tile_loop
from reorder.primitives.regions import slice_array
from reorder.primitives.stage import AxisMap, Loop, Operand, make_identity_axes
from reorder.primitives.tiling import get_tile_elements, subdivide_tiles
from reorder.protocol.grid import (
    Grid,
    get_chunk_counts,
    get_grid_shape,
    get_relative_slices,
    make_regular_chunks,
)

MAX_FAN_IN = 64
"""The most partial results that one task merges."""

MIN_TREE_BYTES = 1 << 24
"""Smaller partial sums are added up in one level, however many they are."""


def _reshape_partial_sum(function: Callable[..., Any], context: TaskContext, *blocks: NDArray[Any]) -> Any:
    return np.reshape(function(*blocks), context.outputs[0].shape)


def _sum_pieces(
    function: Callable[..., Any], pieces: PieceGrid, context: TaskContext, *readers: RegionReader
) -> None:
    """Like _reshape_partial_sum, for a block that is read in pieces."""
    region, summed_axes = context.region, pieces.reduced_axes
    kept_axes = [axis for axis in range(len(region)) if axis not in summed_axes]
    (output,) = context.outputs
    trailing_ndim = sum(axis is None for axis in context.stage.outputs[0].axes)
    shape = [region[axis][1] - region[axis][0] for axis in kept_axes]
    output = output.reshape((*shape, *output.shape[output.ndim - trailing_ndim :]), copy=False)
    dtype = np.promote_types(output.dtype, float) if output.dtype.kind in "fc" else output.dtype
    for lane, lane_pieces in pieces.iterate_lanes(region):
        slices = get_relative_slices(lane, region)
        target = slice_array(output, [slices[axis] for axis in kept_axes])
        total = np.zeros(target.shape, dtype)
        for piece in lane_pieces:
            blocks = [
                reader.evaluate_piece(
                    tuple(
                        span if axis is None else piece[axis.loop_axis]
                        for span, axis in zip(reader.region, operand.axes, strict=True)
                    )
                )
                for reader, operand in zip(readers, context.stage.operands, strict=True)
            ]
            total += np.reshape(function(*blocks), total.shape)
            del blocks
        target[...] = total


def _spans_loop(operand: Operand, loop: Loop) -> bool:
    """Return whether distinct pieces of loop read distinct parts of operand, unlike in a matrix product."""
    spanned = {axis.loop_axis for axis in operand.axes if axis is not None}
    lengths = enumerate(get_grid_shape(loop.tiles))
    return bool(spanned) and all(axis in spanned for axis, length in lengths if length > 1)


def _divide_large_tiles(
    cluster: ClusterShape, loop: Loop, operands: Sequence[Operand], summed_axes: Sequence[int]
) -> PieceGrid | None:
    """Return pieces of stored tiles that are so much larger than a block that temporaries would not fit."""
    factor = get_tile_elements(loop.tiles) // cluster.max_block_elements
    if factor < 2 or any(
        has_source(item.expression) or any(axis and axis.chunks for axis in item.axes) for item in operands
    ):
        return None
    if not any(_spans_loop(item, loop) for item in operands):
        return None
    return PieceGrid(subdivide_tiles(loop.tiles, 2 * factor), (1,) * len(loop.tiles), tuple(summed_axes))


def add_block_sum(
    launch: Launch,
    loop: Loop,
    function: Callable[..., Any],
    operands: Sequence[Operand],
    summed_axes: Sequence[int],
    trailing_shape: tuple[int, ...],
    dtype: np.dtype[Any],
) -> Tiled:
    """Add up function(*operands) over the blocks along summed_axes of the loop.

    function returns the other axes of the loop followed by trailing_shape, and so does the result.
    """
    is_streaming = any(has_source(item.expression) and _spans_loop(item, loop) for item in operands)
    kernel = pack_kernel(_reshape_partial_sum, function)
    if is_streaming:
        state_bytes = max(1, prod(trailing_shape) * dtype.itemsize)
        loop = plan_streaming_loop(launch, loop.tiles, operands, summed_axes, state_bytes)
        kernel = pack_kernel(
            _sum_pieces, function, plan_pieces(launch.session.cluster_shape, loop.tiles, summed_axes)
        )
    elif pieces := _divide_large_tiles(launch.session.cluster_shape, loop, operands, summed_axes):
        is_streaming, kernel = True, pack_kernel(_sum_pieces, function, pieces)
    block_counts, loop_shape = get_chunk_counts(loop.blocks), get_grid_shape(loop.tiles)
    axes = [axis for axis, count in enumerate(block_counts) if axis not in summed_axes or count > 1]
    lengths = [block_counts[axis] if axis in summed_axes else loop_shape[axis] for axis in axes]
    maps = [
        AxisMap(axis, make_per_block_chunks(loop, axis) if axis in summed_axes else None) for axis in axes
    ]
    spec = OutputSpec((*lengths, *trailing_shape), dtype, (*maps, *[None] * len(trailing_shape)))
    (stored,) = launch.add_stage(
        loop, kernel, operands, [spec], takes_context=True, lazy_operands=is_streaming
    )
    tiles = list(get_output_tiles(loop.tiles, spec))
    partial_axes = tuple(index for index, axis in enumerate(axes) if axis in summed_axes)
    if not partial_axes:
        return Tiled(stored, tuple(tiles))
    for index in partial_axes:
        tiles[index] = ((1, lengths[index]),)
    for index in partial_axes:
        while stored.shape[index] > MAX_FAN_IN and stored.version.nbytes > MIN_TREE_BYTES:
            stored = _add_group_sum(launch, stored, tuple(tiles), index)
            tiles[index] = ((1, stored.shape[index]),)
    labels = range(len(tiles))
    return add_blockwise(
        launch,
        pack_cached(np.sum, axis=partial_axes, dtype=dtype),
        [(Tiled(stored, tuple(tiles)), labels)],
        [([label for label in labels if label not in partial_axes], dtype)],
    )[0]


def _add_group_sum(launch: Launch, partials: Stored, tiles: Grid, axis: int) -> Stored:
    """Add up groups of neighboring partial results, so that no task reads from every node."""
    group_size = min(MAX_FAN_IN, isqrt(partials.shape[axis]) + 1)
    others = subdivide_tiles((*tiles[:axis], *tiles[axis + 1 :]), group_size)
    groups = make_regular_chunks(partials.shape[axis], group_size)
    (group_count,) = get_chunk_counts((groups,))
    loop = plan_tile_loop((*others[:axis], groups, *others[axis:]), launch.session.cluster_shape.shard_count)
    axes = make_identity_axes(len(tiles))
    spec = OutputSpec(
        (*partials.shape[:axis], group_count, *partials.shape[axis + 1 :]),
        partials.dtype,
        (*axes[:axis], AxisMap(axis, ((1, group_count),)), *axes[axis + 1 :]),
    )
    kernel = pack_cached(np.sum, axis=axis, dtype=partials.dtype, keepdims=True)
    return launch.add_stage(loop, kernel, [Operand(partials, axes)], [spec])[0]


def sum_over_blocks(
    operation: str,
    function: Callable[..., Any],
    inputs: Sequence[tuple[Input, Labels]],
    summed_labels: Labels,
    shape: tuple[int, ...],
    dtype: np.dtype[Any],
    *,
    fallible: bool,
) -> Array:
    """Launch the sum of function(*inputs), which has shape, over the blocks along summed_labels."""
    with find_session(value for value, _ in inputs).begin_launch(operation, fallible=fallible) as launch:
        loaded = [(load_input(launch, value), labels) for value, labels in inputs]
        operands = make_operands(loaded, summed_labels)
        loop = launch.plan_loop(choose_loop_tiles(loaded, summed_labels), operands)
        axes = range(len(summed_labels))
        return create_array(launch, *add_block_sum(launch, loop, function, operands, axes, shape, dtype))

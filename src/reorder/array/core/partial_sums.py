"""Lowers a function that is additive over some axes to one partial result per block, and their sum."""

from collections.abc import Callable, Sequence
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import (
    Labels,
    choose_loop_tiles,
    make_operands,
)
from reorder.array.core.lowering import (
    Input,
    Tiled,
    create_array,
    find_session,
    load_input,
    pack_kernel,
)
from reorder.array.core.partial_results import (
    AxisTuple,
    PartialResults,
    State,
    add_partial_results,
    get_result_tiles,
)
from reorder.array.core.streaming import PieceGrid, plan_pieces, plan_streaming_loop
from reorder.driver.launch import Launch
from reorder.primitives.execution import RegionReader, TaskContext
from reorder.primitives.expressions import has_source
from reorder.primitives.planning import ClusterShape
from reorder.primitives.regions import slice_array
from reorder.primitives.stage import Loop, Operand
from reorder.primitives.tiling import get_tile_elements, make_single_tile, subdivide_tiles
from reorder.protocol.grid import (
    get_grid_shape,
    get_relative_slices,
)


class _SumReducer:
    def merge(self, axes: AxisTuple, state: State) -> State:
        (values,) = state
        dtype = None if values.dtype.kind == "m" else values.dtype
        return (np.add.reduce(values, axes, dtype, keepdims=True),)

    def finish(self, state: State) -> NDArray[Any]:
        return state[0]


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
    plan = PartialResults(
        _SumReducer(), tuple(summed_axes), (dtype,), (dtype,), trailing_shape=trailing_shape
    )
    (result,) = add_partial_results(
        launch, plan, loop, lambda _: kernel, operands, lazy_operands=is_streaming
    )
    return Tiled(result, (*get_result_tiles(loop.tiles, plan.axes, False), *make_single_tile(trailing_shape)))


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

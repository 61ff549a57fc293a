"""Lowers a function that is additive over some axes to one partial result per block, and their sum."""

from collections.abc import Callable, Iterator, Sequence
from itertools import starmap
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
from reorder.primitives.expressions import Elementwise, has_source
from reorder.primitives.planning import ClusterShape
from reorder.primitives.regions import slice_array
from reorder.primitives.stage import Loop, Operand
from reorder.primitives.strips import REDUCTION_STRIP_ELEMENTS, iterate_series
from reorder.primitives.tiling import get_tile_elements, make_single_tile, subdivide_tiles
from reorder.protocol.grid import (
    Region,
    get_grid_shape,
    get_region_shape,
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


def _get_operand_region(operand: Operand, reader: RegionReader, box: Region) -> Region:
    """Return the part of operand that box of the loop reads."""
    spans = zip(reader.region, operand.axes, strict=True)
    return tuple([span if axis is None else box[axis.loop_axis] for span, axis in spans])


def _has_temporaries(operands: Sequence[Operand], loop: Loop, dtype: np.dtype[Any]) -> bool:
    """Return whether a main operand is computed, or is cast to dtype."""
    return any(
        (type(item.expression) is Elementwise or item.expression.dtype != dtype) and _spans_loop(item, loop)
        for item in operands
    )


def _iterate_strip_sums(
    function: Callable[..., Any],
    summed_axes: AxisTuple,
    box: Region,
    operands: Sequence[Operand],
    readers: Sequence[RegionReader],
) -> Iterator[tuple[list[slice], Any]]:
    """Yield the slices of the kept axes of box, and the result of function, for cache-sized strips of box."""
    readers = [
        reader.narrow_region(_get_operand_region(operand, reader, box))
        for operand, reader in zip(operands, readers, strict=True)
    ]
    ranges = list(starmap(range, box))
    for key in iterate_series(get_region_shape(box), summed_axes, REDUCTION_STRIP_ELEMENTS):
        strip = tuple([(span[part].start, span[part].stop) for span, part in zip(ranges, key, strict=True)])
        # The rounding depends on the strides, which differ between a computed and a cached operand.
        blocks = [
            np.asarray(reader.read(_get_operand_region(operand, reader, strip)), order="C")
            for operand, reader in zip(operands, readers, strict=True)
        ]
        yield [part for axis, part in enumerate(key) if axis not in summed_axes], function(*blocks)


def _view_kept_axes(context: TaskContext, summed_axes: AxisTuple) -> NDArray[Any]:
    """Return the output without the summed axes of the loop."""
    (output,) = context.outputs
    trailing_ndim = sum(axis is None for axis in context.stage.outputs[0].axes)
    shape = [stop - start for axis, (start, stop) in enumerate(context.region) if axis not in summed_axes]
    return output.reshape((*shape, *output.shape[output.ndim - trailing_ndim :]), copy=False)


def _sum_strips(
    function: Callable[..., Any], summed_axes: AxisTuple, context: TaskContext, *readers: RegionReader
) -> None:
    """Like _reshape_partial_sum, without temporaries of the size of the block."""
    output, operands = _view_kept_axes(context, summed_axes), context.stage.operands
    for key, result in _iterate_strip_sums(function, summed_axes, context.region, operands, readers):
        target = slice_array(output, key)
        target[...] = np.reshape(result, target.shape)


def _sum_pieces(
    function: Callable[..., Any],
    pieces: PieceGrid,
    has_strips: bool,
    context: TaskContext,
    *readers: RegionReader,
) -> None:
    """Like _reshape_partial_sum, for a block that is read in pieces."""
    region, summed_axes = context.region, pieces.reduced_axes
    kept_axes = [axis for axis in range(len(region)) if axis not in summed_axes]
    output, operands = _view_kept_axes(context, summed_axes), context.stage.operands
    dtype = np.promote_types(output.dtype, float) if output.dtype.kind in "fc" else output.dtype
    for lane, lane_pieces in pieces.iterate_lanes(region):
        slices = get_relative_slices(lane, region)
        target = slice_array(output, [slices[axis] for axis in kept_axes])
        total = np.zeros(target.shape, dtype)
        for piece in lane_pieces:
            if has_strips:
                for key, result in _iterate_strip_sums(function, summed_axes, piece, operands, readers):
                    part = slice_array(total, key)
                    part += np.reshape(result, part.shape)
                continue
            blocks = [
                reader.evaluate_piece(_get_operand_region(operand, reader, piece))
                for reader, operand in zip(readers, operands, strict=True)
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
    allows_strips: bool = False,
) -> Tiled:
    """Add up function(*operands) over the blocks along summed_axes of the loop.

    function returns the other axes of the loop followed by trailing_shape, and so does the result.
    allows_strips says that a call of function has little cost besides that per element of the loop.
    """
    is_streaming = any(has_source(item.expression) and _spans_loop(item, loop) for item in operands)
    # Strips change the rounding, so the choice must precede fusion, which depends on the timing of batches.
    has_strips = allows_strips and _has_temporaries(operands, loop, dtype)
    if is_streaming:
        state_bytes = max(1, prod(trailing_shape) * dtype.itemsize)
        loop = plan_streaming_loop(launch, loop.tiles, operands, summed_axes, state_bytes)
        pieces: PieceGrid | None = plan_pieces(launch.session.cluster_shape, loop.tiles, summed_axes)
    else:
        pieces = _divide_large_tiles(launch.session.cluster_shape, loop, operands, summed_axes)
    if pieces is not None:
        kernel = pack_kernel(_sum_pieces, function, pieces, has_strips)
    elif has_strips:
        kernel = pack_kernel(_sum_strips, function, tuple(summed_axes))
    else:
        kernel = pack_kernel(_reshape_partial_sum, function)
    plan = PartialResults(
        _SumReducer(), tuple(summed_axes), (dtype,), (dtype,), trailing_shape=trailing_shape
    )
    (result,) = add_partial_results(
        launch, plan, loop, lambda _: kernel, operands, lazy_operands=pieces is not None or has_strips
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

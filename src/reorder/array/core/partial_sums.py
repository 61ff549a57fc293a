"""Lowers a function that is additive over some axes to one partial result per block, and their sum."""

from collections.abc import Callable, Sequence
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
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.planning import make_per_block_chunks
from reorder.primitives.stage import AxisMap, Loop, Operand
from reorder.protocol.grid import get_chunk_counts, get_grid_shape


def _reshape_partial_sum(function: Callable[..., Any], context: TaskContext, *blocks: NDArray[Any]) -> Any:
    return np.reshape(function(*blocks), context.outputs[0].shape)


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
    block_counts, loop_shape = get_chunk_counts(loop.blocks), get_grid_shape(loop.tiles)
    axes = [axis for axis, count in enumerate(block_counts) if axis not in summed_axes or count > 1]
    lengths = [block_counts[axis] if axis in summed_axes else loop_shape[axis] for axis in axes]
    maps = [
        AxisMap(axis, make_per_block_chunks(loop, axis) if axis in summed_axes else None) for axis in axes
    ]
    spec = OutputSpec((*lengths, *trailing_shape), dtype, (*maps, *[None] * len(trailing_shape)))
    kernel = pack_kernel(_reshape_partial_sum, function)
    (stored,) = launch.add_stage(loop, kernel, operands, [spec], takes_context=True)
    tiles = list(get_output_tiles(loop.tiles, spec))
    partial_axes = tuple(index for index, axis in enumerate(axes) if axis in summed_axes)
    if not partial_axes:
        return Tiled(stored, tuple(tiles))
    for index in partial_axes:
        tiles[index] = ((1, lengths[index]),)
    labels = range(len(tiles))
    return add_blockwise(
        launch,
        pack_cached(np.sum, axis=partial_axes, dtype=dtype),
        [(Tiled(stored, tuple(tiles)), labels)],
        [([label for label in labels if label not in partial_axes], dtype)],
    )[0]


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

"""Selection and assignment by one boolean mask. A data-dependent length is counted in its own launch."""

from math import prod
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.lazy_results import add_or_defer_stage
from reorder.array.core.lowering import Input, create_array, find_session, load_input, pack_cached
from reorder.array.core.redistribution import get_policy
from reorder.array.core.views import Shape, reshape_expression, transpose_expression
from reorder.array.core.writing import begin_write, load_value, write_expression
from reorder.array.indexing.lazy_assignment import defer_assignment
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import has_source, make_map
from reorder.primitives.regions import Key
from reorder.primitives.stage import Axes, AxisMap, Operand, make_identity_axes
from reorder.primitives.tiling import merge_runs, reshape_tiles
from reorder.protocol.grid import Chunks, Grid, encode_chunks, get_bounds, get_chunk_counts, get_grid_shape
from reorder.protocol.version import encode_dtype


class _Selection(NamedTuple):
    tiles: Grid
    """Of the array with the masked axes flattened into one."""
    counts: Chunks
    """Number of selected elements in each tile of that axis."""
    shape: Shape
    axes: Axes
    """Ties the selected elements to a loop over tiles."""


def count_selected(array: Array, axis: int, mask: Input) -> _Selection:
    (chunks,) = reshape_tiles(array.tiles[axis : axis + mask.ndim], mask.shape, (mask.size,))
    if isinstance(mask, Array):
        (tile_count,) = get_chunk_counts((chunks,))
        with find_session([array, mask]).begin_launch("count_nonzero") as launch:
            operands = [Operand(reshape_expression(mask.get_expression(), (mask.size,)), (AxisMap(0),))]
            output = OutputSpec((tile_count,), np.dtype(np.intp), (AxisMap(0, ((1, tile_count),)),))
            kernel = pack_cached(np.count_nonzero, keepdims=True)
            loop = launch.plan_loop((chunks,), operands)
            (stored,) = launch.add_stage(loop, kernel, operands, [output], per_tile=True)
            result = create_array(launch, stored, (((tile_count, 1),),))
        totals = result.compute()
    else:
        totals = np.add.reduceat(mask.ravel(), get_bounds(chunks)[:-1], dtype=np.intp)
    tiles = (*array.tiles[:axis], chunks, *array.tiles[axis + mask.ndim :])
    counts = encode_chunks(totals.tolist())
    shape = (*array.shape[:axis], int(totals.sum()), *array.shape[axis + mask.ndim :])
    return _Selection(
        tiles, counts, shape, tuple(AxisMap(n, counts if n == axis else None) for n in range(len(tiles)))
    )


def _load_flattened(launch: Launch, array: Array, axis: int, mask: Input, tiles: Grid) -> list[Operand]:
    return [
        Operand(
            reshape_expression(array.get_expression(), get_grid_shape(tiles)), make_identity_axes(len(tiles))
        ),
        Operand(reshape_expression(load_input(launch, mask).expression, (mask.size,)), (AxisMap(axis),)),
    ]


def select_masked(array: Array, axis: int, mask: Input) -> Array:
    """Return array[:, ..., mask] for a non-empty mask that starts at axis."""
    tiles, counts, shape, axes = count_selected(array, axis, mask)
    with array.session.begin_launch("getitem") as launch:
        operands = _load_flattened(launch, array, axis, mask, tiles)
        output = OutputSpec(shape, array.dtype, axes)
        kernel = pack_cached(_compress_block, axis)
        (result,) = add_or_defer_stage(launch, kernel, tiles, operands, [output], takes_context=False)
        return create_array(launch, result, (*tiles[:axis], merge_runs(counts), *tiles[axis + 1 :]))


def _compress_block(axis: int, values: NDArray[Any], mask: NDArray[np.bool_]) -> NDArray[Any]:
    key: Key = (*[slice(None)] * axis, mask)
    selection: NDArray[Any] = values[key]
    return selection


def is_uniform_value(target: Array, axis: int, mask: Input, value: Input) -> bool:
    """Return whether value is the same for all selected positions, so that their count is not needed."""
    trailing_ndim = target.ndim - axis - mask.ndim
    return value.ndim <= trailing_ndim or value.shape[-trailing_ndim - 1] == 1


def assign_masked(target: Array, axis: int, mask: Input, value: Input) -> None:
    """Perform target[:, ..., mask] = value for a non-empty mask that starts at axis."""
    before, after = target.shape[:axis], target.shape[axis + mask.ndim :]
    if is_uniform_value(target, axis, mask, value):
        with begin_write(target, value, mask) as launch:
            source = load_value(launch, value, (*before, 1, *after), target.dtype)
            condition = load_input(launch, mask).expression
            choices = (
                transpose_expression(condition, (*range(mask.ndim), *[-1] * len(after))),
                reshape_expression(source, (*before, *[1] * mask.ndim, *after)),
                target.get_expression(),
            )
            write_expression(
                launch,
                target,
                make_map(target.shape, encode_dtype(target.dtype), choices, pack_cached(np.where)),
            )
        return
    tiles, _, shape, axes = count_selected(target, axis, mask)
    with begin_write(target, value, mask) as launch:
        source = load_value(launch, value, shape, target.dtype)
        if prod(shape):
            operands = [*_load_flattened(launch, target, axis, mask, tiles), Operand(source, axes)]
            output = OutputSpec(get_grid_shape(tiles), target.dtype, operands[0].axes)
            kernel = pack_cached(_expand_block, axis)
            is_unstored = has_source(operands[0].expression) or not get_policy(launch).can_store(
                target.nbytes
            )
            if is_unstored and defer_assignment(launch, target, kernel, tiles, operands, output):
                return
            loop = launch.plan_loop(tiles, operands)
            (stored,) = launch.add_stage(loop, kernel, operands, [output], takes_context=True)
            expression = reshape_expression(stored, target.shape)
            write_expression(launch, target, expression)


def _expand_block(
    axis: int, context: TaskContext, base: NDArray[Any], mask: NDArray[np.bool_], values: NDArray[Any]
) -> None:
    (output,) = context.outputs
    key: Key = (*[slice(None)] * axis, mask)
    output[...] = base
    output[key] = values

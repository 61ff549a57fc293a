"""The k largest or smallest elements along an axis: the best of each tile, and then the best of those."""

import operator
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import add_blockwise, get_output_tiles
from reorder.array.core.core_axes import apply_to_axes, is_long_axis
from reorder.array.core.creation import asarray
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import Tiled, create_array, pack_cached
from reorder.array.core.safety import are_numeric
from reorder.driver.launch import OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.stage import AxisMap, Operand, make_identity_axes
from reorder.primitives.tiling import get_max_chunk, get_tile_elements, merge_runs, subdivide_tiles
from reorder.protocol.grid import get_bounds

MIN_SELECTIVITY = 4
"""Unless a tile is this many times longer than k, its candidates and their indices save nothing."""


def _find_extremes(values: NDArray[Any], k: int, axis: int) -> NDArray[np.intp]:
    """Return the indices of the extremes in increasing order of value, and equal values in order of index."""
    order = np.argsort(values, axis, kind="stable")
    return order[(*[slice(None)] * axis, slice(-k, None) if k > 0 else slice(-k))]


def _select_candidates(k: int, axis: int, context: TaskContext, tile: NDArray[Any]) -> Any:
    positions = _find_extremes(tile, k, axis)
    return np.take_along_axis(tile, positions, axis), positions + context.region[axis][0]


def _locate_best(k: int, axis: int, values: NDArray[Any]) -> NDArray[np.intp]:
    positions = _find_extremes(values, k, axis)
    return np.flip(positions, axis) if k > 0 else positions


def _select_best(k: int, axis: int, values: NDArray[Any], indices: NDArray[np.intp] | None = None) -> Any:
    return np.take_along_axis(values if indices is None else indices, _locate_best(k, axis, values), axis)


def _limit_tile_size(operation: str, array: Array) -> Array:
    """A task copies its lanes, which are as large as a tile, from several blocks into private memory."""
    factor = get_tile_elements(array.tiles) // array.session.cluster_shape.max_block_elements
    if factor < 2:
        return array
    with array.session.begin_launch(operation) as launch:
        return create_array(launch, array.get_expression(), subdivide_tiles(array.tiles, factor))


def _launch_selection(operation: str, array: Array, k: int, axis: int) -> Array:
    axis, k = normalize_axis_index(axis, array.ndim), operator.index(k)
    dtype = array.dtype if operation == "topk" else np.dtype(np.intp)
    if get_max_chunk(array.tiles[axis]) <= MIN_SELECTIVITY * abs(k) and not is_long_axis(
        array, array.shape[axis]
    ):
        shape = (*array.shape[:axis], min(abs(k), array.shape[axis]), *array.shape[axis + 1 :])
        kernel = pack_cached(_select_best if operation == "topk" else _locate_best, k, axis)
        return apply_to_axes(
            operation,
            kernel,
            _limit_tile_size(operation, array),
            [axis],
            shape,
            dtype,
            fallible=not are_numeric([array.dtype]),
        )
    chunks = tuple((min(size, abs(k)), count) for size, count in array.tiles[axis])
    identity, labels = make_identity_axes(array.ndim), range(array.ndim)
    axes = (*identity[:axis], AxisMap(axis, chunks), *identity[axis + 1 :])
    shape = (*array.shape[:axis], get_bounds(chunks)[-1], *array.shape[axis + 1 :])
    outputs = [OutputSpec(shape, array.dtype, axes), OutputSpec(shape, np.dtype(np.intp), axes)]
    with array.session.begin_launch(operation, fallible=not are_numeric([array.dtype])) as launch:
        operands = [Operand(array.get_expression(), identity)]
        loop = launch.plan_loop(array.tiles, operands)
        kernel = pack_cached(_select_candidates, k, axis)
        candidates = launch.add_stage(loop, kernel, operands, outputs, per_tile=True, takes_context=True)
        tiles = tuple(map(merge_runs, get_output_tiles(array.tiles, outputs[0])))
        inputs = [(Tiled(item, tiles), labels) for item in candidates[: 2 if operation == "argtopk" else 1]]
        (result,) = add_blockwise(
            launch,
            pack_cached(_select_best, k, axis),
            inputs,
            [(labels, dtype)],
            whole=[axis],
            sizes={axis: min(abs(k), array.shape[axis])},
        )
        return create_array(launch, *result)


@implements("Array.topk")
def topk(a: Any, k: int, axis: int = -1) -> Array:
    """Return the k largest elements along axis, largest first, or the -k smallest, smallest first."""
    return _launch_selection("topk", asarray(a), k, axis)


@implements("Array.argtopk")
def argtopk(a: Any, k: int, axis: int = -1) -> Array:
    """Return the indices of the elements that topk returns."""
    return _launch_selection("argtopk", asarray(a), k, axis)

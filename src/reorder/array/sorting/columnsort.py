"""Sorts lanes that are too long for one task, with Leighton's columnsort.

A lane is cut into columns, which are sorted three times with a fixed exchange in between, and then merged at
their boundaries. The regions that tasks read do not depend on the values, so the sort is one launch and
skewed values cannot overload a task.
"""

from collections.abc import Callable
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.core_axes import check_task_size
from reorder.array.core.lazy_results import discard_unfit_stages, make_tile_calls
from reorder.array.core.lowering import create_array, pack_kernel
from reorder.array.elementwise.functions import apply_elementwise
from reorder.driver.launch import OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import BoxContext
from reorder.primitives.stage import Axes, AxisMap, Operand
from reorder.primitives.tiling import merge_runs
from reorder.protocol.grid import Chunks, Grid, encode_chunks, get_bounds

SORTABLE_KINDS = "biufmM"
"""The dtype kinds that have a greatest value, which pads the last column."""


def get_greatest_value(dtype: np.dtype[Any]) -> Any:
    if dtype.kind in "iu":
        return np.iinfo(dtype).max
    return {"b": True, "f": np.nan, "m": "NaT", "M": "NaT"}[dtype.kind]


def differs_ignoring_nan(first: NDArray[Any], second: NDArray[Any]) -> Any:
    """Return first != second, except that NaN equals NaN."""
    return (first != second) & ((first == first) | (second == second))


def choose_sort_kind(dtype: np.dtype[Any]) -> Any:
    """With AVX-512, NumPy's default sort misorders float16 values that include NaN."""
    return "stable" if dtype.char == "e" else None


def _sort_in_place(values: NDArray[Any], indices: NDArray[Any] | None = None) -> None:
    """Sort a vector, and carry indices along, which end up increasing among equal values."""
    if indices is None:
        values.sort(kind=choose_sort_kind(values.dtype))
        return
    # An unstable sort followed by an integer sort is vectorized, and several times faster than np.lexsort.
    order = np.argsort(values, kind=choose_sort_kind(values.dtype))
    values[...], indices[...] = values.take(order), indices.take(order)
    if values.dtype.kind == "f":
        zeros = slice(values.searchsorted(0), values.searchsorted(0, "right"))
        values[zeros] = values[zeros][np.argsort(indices[zeros])]
    offsets = np.zeros(len(values), np.intp)
    np.cumsum(differs_ignoring_nan(values[1:], values[:-1]), out=offsets[1:])
    offsets *= indices.max(initial=0) + 1
    indices += offsets
    indices.sort()
    indices -= offsets


def _sort_and_scatter(
    index_count: int, context: TaskContext, values: NDArray[Any], *indices: NDArray[Any]
) -> None:
    """Pad and sort one column, and distribute its elements to the columns round-robin.

    Without indices, they are the positions in the lane. Those of the padding start above index_count.
    """
    column_length, column_count = context.outputs[0].size, context.outputs[0].shape[2]
    columns = [np.empty(column_length, values.dtype)]
    columns[0][: values.size], columns[0][values.size :] = values[0], get_greatest_value(values.dtype)
    if len(context.outputs) == 2:
        columns.append(np.arange(column_length) + context.tile_index[1] * column_length)
    if indices:
        columns[1] += index_count
        columns[1][: values.size] = indices[0][0]
    _sort_in_place(*columns)
    for output, column in zip(context.outputs, columns, strict=True):
        output[0, 0] = column.reshape(-1, column_count).T


def _sort_and_store(context: TaskContext, *columns: NDArray[Any]) -> None:
    for output, column in zip(context.outputs, columns, strict=True):
        output.reshape(column.shape, copy=False)[...] = column
    _sort_in_place(*(output.reshape(-1, copy=False) for output in context.outputs))


def _merge_boundary(radius: int, context: TaskContext, *columns: NDArray[Any]) -> None:
    """Merge the halves of two adjacent columns. Only elements within radius of the boundary can move."""
    middle = columns[0].size // 2
    window = slice(max(0, middle - radius), middle + radius)
    merged = [column[0, window].copy() for column in columns]
    _sort_in_place(*merged)
    for output, column, part in zip(context.outputs, columns, merged, strict=True):
        output[...] = column[:, : output.size]
        output[0, window] = part[: output[0, window].size]


def _clip_chunks(chunks: Chunks, length: int) -> Chunks:
    return encode_chunks(
        min(stop, length) - min(start, length) for start, stop in pairwise(get_bounds(chunks))
    )


class _Step(NamedTuple):
    kernel: Callable[..., None]
    tiles: Grid
    operand_axes: Axes
    shape: tuple[int, ...]
    axes: Axes


def _plan_steps(lanes: Array, operation: str, index_count: int) -> tuple[list[_Step], Grid]:
    """Return the steps, and the tiles of the result."""
    session, (lane_count, length) = lanes.session, lanes.shape
    cluster = session.cluster_shape
    column_count = max(-(-length // cluster.max_block_elements), -(-cluster.executor_count // lane_count))
    # The algorithm requires column_length to be an even multiple of column_count, and >= 2 * column_count**2.
    column_count = max(1, min(column_count, int((length / 2) ** (1 / 3))))
    part_length = 2 * -(-length // (2 * column_count**2))
    column_length = part_length * column_count
    check_task_size(session, operation, column_length * lanes.itemsize)

    columns: Chunks = ((column_length, column_count),)
    half = column_length // 2
    shifted = merge_runs([(half, 1), (column_length, column_count - 1), (half, 1)])
    lane, column, lane_tiles = AxisMap(0), AxisMap(1), ((1, lane_count),)
    exchange = ((lane_count, column_count, column_count, part_length), (lane, column, None, None))
    transposed = (lane, None, column, None)
    joined = ((lane_count, column_length * column_count), (lane, AxisMap(1, columns)))
    final = (lanes.shape, (lane, AxisMap(1, _clip_chunks(shifted, length))))
    tiles, first_axes = (lane_tiles, ((1, column_count),)), (lane, AxisMap(1, _clip_chunks(columns, length)))
    steps = [
        _Step(partial(_sort_and_scatter, index_count), tiles, first_axes, *exchange),
        _Step(_sort_and_store, tiles, transposed, *exchange),
        _Step(_sort_and_store, tiles, transposed, *joined),
        _Step(partial(_merge_boundary, column_count**2), (lane_tiles, shifted), (lane, column), *final),
    ]
    return steps, (lane_tiles, merge_runs(_clip_chunks(shifted, length)))


def store_columnsort(lanes: Array, return_indices: bool, carries_indices: bool) -> Array | None:
    """Sort each row of a matrix, or return the indices of a stable sort. Return None if they do not fit."""
    operation = "argsort" if return_indices else "sort"
    steps, result_tiles = _plan_steps(lanes, operation, lanes.shape[1])
    dtypes = [lanes.dtype, np.dtype(np.intp)][: 1 + carries_indices]
    with lanes.session.begin_launch(operation) as launch:
        results: list[Any] = [lanes.get_expression()]
        for kernel, tiles, operand_axes, shape, axes in steps:
            operands = [Operand(expression, operand_axes) for expression in results]
            results = launch.add_stage(
                launch.plan_loop(tiles, operands, per_tile=True),
                pack_kernel(kernel),
                operands,
                [OutputSpec(shape, dtype, axes) for dtype in dtypes],
                per_tile=True,
                takes_context=True,
            )
        if discard_unfit_stages(launch, 0, [results[return_indices]]):
            return None
        return create_array(launch, results[return_indices], result_tiles)


def make_record_dtype(dtype: np.dtype[Any]) -> np.dtype[Any]:
    """An expression has one output, so a value and its index travel as one element."""
    return np.dtype([("value", dtype), ("index", np.intp)])


def select_field(records: Array, name: str) -> Array:
    function = pack_kernel(_get_field, name)
    return apply_elementwise("sort", function, [records], records.dtype[name], fallible=False)


def _get_field(name: str, records: NDArray[Any]) -> Any:
    return records[name]


def defer_columnsort(lanes: Array, dtype: np.dtype[Any], index_count: int) -> Array:
    """Return the sorted rows of lanes as an expression. dtype is that of lanes, or its record dtype."""
    steps, result_tiles = _plan_steps(lanes, "sort", index_count)
    with lanes.session.begin_launch("sort") as launch:
        result = lanes.get_expression()
        for kernel, tiles, operand_axes, shape, axes in steps:
            operands, outputs = [Operand(result, operand_axes)], [OutputSpec(shape, dtype, axes)]
            (result,) = make_tile_calls(
                launch, pack_kernel(_call_on_fields, kernel), tiles, operands, outputs
            )
        return create_array(launch, result, result_tiles)


def _call_on_fields(kernel: Callable[..., None], context: BoxContext, values: NDArray[Any]) -> None:
    inputs, outputs = (
        [item[name] for name in item.dtype.names] if item.dtype.names else [item]
        for item in (values, context.outputs[0])
    )
    kernel(context._replace(outputs=outputs), *inputs)

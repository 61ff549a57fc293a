"""Sorts lanes that are too long for one task, with Leighton's columnsort.

A lane is cut into columns, which are sorted three times with a fixed exchange in between, and then merged at
their boundaries. The regions that tasks read do not depend on the values, so the sort is one launch and
skewed values cannot overload a task.
"""

from functools import partial
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.core_axes import check_task_size
from reorder.array.core.lowering import create_array, pack_kernel
from reorder.driver.launch import OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.stage import Axes, AxisMap, Operand
from reorder.primitives.tiling import merge_runs
from reorder.protocol.grid import Chunks, encode_chunks, get_bounds

SORTABLE_KINDS = "biufmM"
"""The dtype kinds that have a greatest value, which pads the last column."""


def _get_greatest_value(dtype: np.dtype[Any]) -> Any:
    if dtype.kind in "iu":
        return np.iinfo(dtype).max
    return {"b": True, "f": np.nan, "m": "NaT", "M": "NaT"}[dtype.kind]


def differs_ignoring_nan(first: NDArray[Any], second: NDArray[Any]) -> Any:
    """Return first != second, except that NaN equals NaN."""
    return (first != second) & ((first == first) | (second == second))


def _sort_in_place(values: NDArray[Any], indices: NDArray[Any] | None = None) -> None:
    """Sort a vector, and carry indices along, which end up increasing among equal values."""
    if indices is None:
        values.sort()
        return
    # An unstable sort followed by an integer sort is vectorized, and several times faster than np.lexsort.
    order = np.argsort(values)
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


def _sort_and_scatter(context: TaskContext, values: NDArray[Any]) -> None:
    """Pad and sort one column, and distribute its elements to the columns round-robin."""
    column_length, column_count = context.outputs[0].size, context.outputs[0].shape[2]
    columns = [np.empty(column_length, values.dtype)]
    columns[0][: values.size], columns[0][values.size :] = values[0], _get_greatest_value(values.dtype)
    if len(context.outputs) == 2:
        columns.append(np.arange(column_length) + context.tile_index[1] * column_length)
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


def sort_long_lanes(lanes: Array, return_indices: bool, is_stable: bool) -> Array:
    """Sort each row of a two-dimensional array, or return the indices of a stable sort."""
    session, (lane_count, length) = lanes.session, lanes.shape
    cluster = session.cluster_shape
    column_count = max(-(-length // cluster.max_block_elements), -(-cluster.executor_count // lane_count))
    # The algorithm requires column_length to be an even multiple of column_count, and >= 2 * column_count**2.
    column_count = max(1, min(column_count, int((length / 2) ** (1 / 3))))
    part_length = 2 * -(-length // (2 * column_count**2))
    column_length = part_length * column_count
    operation = "argsort" if return_indices else "sort"
    check_task_size(session, operation, column_length * lanes.itemsize)

    columns: Chunks = ((column_length, column_count),)
    half = column_length // 2
    shifted = merge_runs([(half, 1), (column_length, column_count - 1), (half, 1)])
    lane, column, lane_tiles = AxisMap(0), AxisMap(1), ((1, lane_count),)
    exchange = ((lane_count, column_count, column_count, part_length), (lane, column, None, None))
    transposed = (lane, None, column, None)
    joined = ((lane_count, column_length * column_count), (lane, AxisMap(1, columns)))
    final = (lanes.shape, (lane, AxisMap(1, _clip_chunks(shifted, length))))
    unit_tiles = ((1, column_count),)
    steps: list[tuple[Any, Chunks, Axes, tuple[tuple[int, ...], Axes]]] = [
        (_sort_and_scatter, unit_tiles, (lane, AxisMap(1, _clip_chunks(columns, length))), exchange),
        (_sort_and_store, unit_tiles, transposed, exchange),
        (_sort_and_store, unit_tiles, transposed, joined),
        (partial(_merge_boundary, column_count**2), shifted, (lane, column), final),
    ]
    # Only the indices keep -0.0 and 0.0, which compare equal, in their order.
    carries_indices = return_indices or (is_stable and lanes.dtype.kind == "f")
    dtypes = [lanes.dtype, np.dtype(np.intp)][: 1 + carries_indices]
    with session.begin_launch(operation) as launch:
        results: list[Any] = [lanes.get_expression()]
        for kernel, tiles, operand_axes, (shape, axes) in steps:
            operands = [Operand(expression, operand_axes) for expression in results]
            results = launch.add_stage(
                launch.plan_loop((lane_tiles, tiles), operands, per_tile=True),
                pack_kernel(kernel),
                operands,
                [OutputSpec(shape, dtype, axes) for dtype in dtypes],
                per_tile=True,
                takes_context=True,
            )
        return create_array(
            launch, results[return_indices], (lane_tiles, merge_runs(_clip_chunks(shifted, length)))
        )

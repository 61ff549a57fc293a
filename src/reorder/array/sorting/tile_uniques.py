"""Removes the duplicates within each tile of an array that is too large to be sorted in the cluster."""

from collections.abc import Sequence
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.core_axes import is_long_axis
from reorder.array.core.lazy_results import add_or_defer_stage, make_unit_tiles
from reorder.array.core.lowering import create_array, pack_kernel
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.sorting.columnsort import SORTABLE_KINDS
from reorder.driver.launch import OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import get_read_grid, has_source
from reorder.primitives.payload import Payload
from reorder.primitives.stage import AxisMap, Operand, make_identity_axes
from reorder.primitives.tiling import get_tile_elements, subdivide_tiles
from reorder.protocol.grid import Grid, get_chunk_counts

MIN_REDUCTION_FACTOR = 8
"""A candidate has a count and an index, so a smaller reduction would leave as much to sort."""


def find_tile_uniques(array: Array, return_index: bool, equal_nan: bool) -> list[Any] | None:
    """Return vectors with the distinct values of each tile, their counts, and optionally their flat indices.

    Return None if array can be sorted in the cluster, or if a tile has few duplicates.
    """
    expression, cluster = array.get_expression(), array.session.cluster_shape
    if array.dtype.kind not in SORTABLE_KINDS or not is_long_axis(array, array.size):
        return None
    if MaterializationPolicy(array.session).can_keep(expression):
        return None
    tiles = get_read_grid(expression) if has_source(expression) else array.tiles
    tiles = subdivide_tiles(tiles, -(-get_tile_elements(tiles) // cluster.max_block_elements))
    (sizes,) = _apply_to_tiles(array, tiles, pack_kernel(_count_distinct, equal_nan), 1, [np.intp])
    width = int(sizes.max())
    if MIN_REDUCTION_FACTOR * width * prod(get_chunk_counts(tiles)) > array.size:
        return None
    kernel = pack_kernel(_list_distinct, array.shape, equal_nan)
    rows = _apply_to_tiles(array, tiles, kernel, width, [array.dtype, *[np.intp] * (1 + return_index)])
    is_used = rows[1] > 0
    return [item[is_used] for item in rows]


def _apply_to_tiles(
    array: Array, tiles: Grid, kernel: Payload, width: int, dtypes: Sequence[Any]
) -> list[Array]:
    """Return arrays with one row of width elements for each of tiles."""
    counts = get_chunk_counts(tiles)
    units = make_unit_tiles(counts)
    axes = (*[AxisMap(axis, chunks) for axis, chunks in enumerate(units)], None)
    with array.session.begin_launch("unique") as launch:
        operands = [Operand(array.get_expression(), make_identity_axes(array.ndim))]
        outputs = [OutputSpec((*counts, width), np.dtype(dtype), axes) for dtype in dtypes]
        results = add_or_defer_stage(launch, kernel, tiles, operands, outputs, per_tile=True)
        return [create_array(launch, result, (*units, ((width, 1),))) for result in results]


def _widen_float16(values: NDArray[Any]) -> NDArray[Any]:
    """np.unique takes no sort kind. See columnsort.choose_sort_kind."""
    return values.astype(np.float32) if values.dtype.char == "e" else values


def _count_distinct(equal_nan: bool, context: TaskContext, values: NDArray[Any]) -> None:
    # Without return_counts, NumPy hashes integers, which is many times slower.
    context.outputs[0][...] = len(
        np.unique(_widen_float16(values), return_counts=True, equal_nan=equal_nan)[0]
    )


def _list_distinct(
    shape: tuple[int, ...], equal_nan: bool, context: TaskContext, values: NDArray[Any]
) -> None:
    """Unused elements of a row have the count 0."""
    return_index: Any = len(context.outputs) == 3
    distinct, *indices, counts = np.unique(
        _widen_float16(values), return_index, return_counts=True, equal_nan=equal_nan
    )
    if indices:
        offsets = zip(np.unravel_index(indices[0], values.shape), context.region, strict=True)
        indices = [np.ravel_multi_index([offset + start for offset, (start, _) in offsets], shape)]
    for output, result in zip(context.outputs, (distinct, counts, *indices), strict=True):
        output[...] = 0
        output[..., : len(result)] = result

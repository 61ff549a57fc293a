"""QR and singular value decompositions of one matrix that has many more rows than columns (TSQR).

Each group of rows is factored by itself, one task factors the stacked triangles, and each group's orthogonal
factor is multiplied by its part of that task's result.
"""

from collections.abc import Callable, Sequence
from math import isqrt
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import add_blockwise
from reorder.array.core.core_axes import check_task_size, is_long_axis
from reorder.array.core.lazy_results import make_tile_calls
from reorder.array.core.lowering import Tiled, create_array, pack_cached
from reorder.array.core.redistribution import get_policy
from reorder.driver.launch import OutputSpec
from reorder.primitives.expressions import Expression
from reorder.primitives.stage import AxisMap, Operand
from reorder.primitives.tiling import make_single_tile, merge_runs
from reorder.protocol.grid import get_chunk_counts

MIN_GROUP_ASPECT_RATIO = 4

QR_COPY_FACTOR = 3
"""NumPy factors several copies in double precision, so a group is this many times smaller than a block."""


def is_tall_skinny(matrix: Array) -> bool:
    """Return whether matrix is larger than a block and can be split into at least two groups of rows."""
    return (
        matrix.ndim == 2
        and is_long_axis(matrix, matrix.size)
        and matrix.shape[0] >= 2 * MIN_GROUP_ASPECT_RATIO * matrix.shape[1]
    )


def _choose_group_rows(matrix: Array) -> int:
    cluster, (row_count, column_count) = matrix.session.cluster_shape, matrix.shape
    group_rows = min(
        cluster.max_block_elements // (QR_COPY_FACTOR * column_count), row_count // cluster.executor_count
    )
    # Smaller groups than these would only make the stack of their triangles the largest task.
    balanced_rows = min(isqrt(row_count * column_count), cluster.max_block_elements // (2 * column_count))
    return max(group_rows, balanced_rows, MIN_GROUP_ASPECT_RATIO * column_count)


def count_task_elements(matrix: Array) -> int:
    """Return the size of the largest matrix of a task: the stacked triangles or the last group."""
    (row_count, column_count), group_rows = matrix.shape, _choose_group_rows(matrix)
    group_count, remainder = divmod(row_count, group_rows)
    return max(group_count * column_count, group_rows + remainder) * column_count


def compute_triangle(matrix: NDArray[Any]) -> Any:
    return np.linalg.qr(matrix, "r")


def compute_reduced_svd(matrix: NDArray[Any]) -> Any:
    return np.linalg.svd(matrix, full_matrices=False)


def _rotate_vectors(rows: NDArray[Any], factor: NDArray[Any]) -> Any:
    """Factor a group of rows again, because its orthogonal factor is not stored."""
    return np.linalg.qr(rows).Q @ factor


def decompose_tall_matrix(matrix: Array, function: Callable[..., Any]) -> list[Array]:
    """Return the results of function: np.linalg.qr, np.linalg.svdvals, or one of the two above."""
    session, (row_count, column_count) = matrix.session, matrix.shape
    probe = function(np.empty((0, column_count, column_count), matrix.dtype))
    has_vectors = isinstance(probe, tuple)
    probes = probe if has_vectors else (probe,)
    dtype = compute_triangle(np.empty((0, 1, 1), matrix.dtype)).dtype
    group_rows = _choose_group_rows(matrix)
    group_count, remainder = divmod(row_count, group_rows)
    tiles = (merge_runs([(group_rows, group_count - 1), (group_rows + remainder, 1)]),)
    stack_shape = (get_chunk_counts(tiles)[0] * column_count, column_count)
    check_task_size(session, "the decomposition", count_task_elements(matrix) * dtype.itemsize)
    row_axes, stack_axes = (AxisMap(0), None), (AxisMap(0, ((column_count, group_count),)), None)
    vector_spec = OutputSpec(matrix.shape, dtype, row_axes)
    with session.begin_launch(
        "qr" if function in (np.linalg.qr, compute_triangle) else "svd", fallible=True
    ) as launch:
        operands = [Operand(matrix.get_expression(), row_axes)]
        loop = launch.plan_loop(tiles, operands, per_tile=True)
        stores_vectors = has_vectors and get_policy(launch).can_store(2 * matrix.size * dtype.itemsize)
        *vectors, stack = launch.add_stage(
            loop,
            pack_cached(np.linalg.qr if stores_vectors else compute_triangle),
            operands,
            [*[vector_spec] * stores_vectors, OutputSpec(stack_shape, dtype, stack_axes)],
            per_tile=True,
        )
        outputs = [
            ("sc" if has_vectors and not index else "cc"[: value.ndim - 1], value.dtype)
            for index, value in enumerate(probes)
        ]
        stacked = Tiled(stack, make_single_tile(stack_shape))
        results = add_blockwise(launch, pack_cached(function), [(stacked, "sc")], outputs, whole="sc")
        if has_vectors:
            factors = Operand(results[0].expression, stack_axes)
            products: Sequence[Expression]
            if stores_vectors:
                operands = [Operand(vectors[0], row_axes), factors]
                products = launch.add_stage(
                    loop, pack_cached(np.matmul), operands, [vector_spec], per_tile=True
                )
            else:
                kernel = pack_cached(_rotate_vectors)
                products = make_tile_calls(
                    launch, kernel, tiles, [*operands, factors], [vector_spec], takes_context=False
                )
            results[0] = Tiled(products[0], (tiles[0], ((column_count, 1),)))
        return [create_array(launch, *result) for result in results]

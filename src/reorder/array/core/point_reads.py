"""Reads scattered points from files or scratch in the order of their chunks, so that each is read once.

In the order of the index, every task would read most chunks. See journal/measurements/scratch.md.
"""

from collections.abc import Sequence
from math import prod
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.parallel_operands import MIN_DECODED_ELEMENTS, MIN_DECODED_RATIO
from reorder.array.core.redistribution import get_policy
from reorder.array.core.views import gather_expression_points, take_expression
from reorder.driver.launch import Launch
from reorder.primitives.expressions import (
    Expression,
    Gather,
    Reshape,
    Strided,
    get_nbytes,
    get_read_grid,
    has_source,
    is_formula,
    is_rechunk,
    iterate_nodes,
)
from reorder.primitives.recomputation import is_recomputed
from reorder.primitives.regions import find_cell_indices
from reorder.primitives.tiling import get_tile_elements
from reorder.protocol.grid import Grid, encode_chunks, get_chunk_counts


class PackedPoints(NamedTuple):
    """The distinct points of a selection, sorted by the chunk that holds them."""

    expression: Expression
    tiles: Grid
    """Each tile reads one chunk."""
    ranks: NDArray[np.int64]
    """For each selected point, its index in expression."""


def find_distinct_columns(keys: NDArray[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return the index of each distinct column in sorted order, and the rank of every column among those."""
    order = np.lexsort(keys[::-1])
    is_distinct = np.concatenate([[True], np.diff(keys[:, order]).any(axis=0)])
    distinct = order[is_distinct]
    inverse = np.empty(len(order), np.int64)
    inverse[order] = np.cumsum(is_distinct) - 1
    return distinct, inverse


def pack_points(source: Expression, axes: Sequence[int], points: NDArray[np.int64]) -> PackedPoints:
    """points has one row for each of axes, and is not empty."""
    grid = get_read_grid(source)
    cell_indices = find_cell_indices(tuple(grid[axis] for axis in axes), points)
    distinct, ranks = find_distinct_columns(np.vstack([cell_indices, points]))
    tiles = [chunks for axis, chunks in enumerate(grid) if axis not in axes]
    tiles.insert(axes[0], encode_chunks(np.unique(cell_indices[distinct], return_counts=True)[1].tolist()))
    return PackedPoints(
        gather_expression_points(source, tuple(axes), points[:, distinct]), tuple(tiles), ranks
    )


def store_sparse_points(
    launch: Launch, source: Expression, axes: Sequence[int], points: NDArray[np.int64], min_elements: int = 0
) -> Expression | None:
    """Add a stage that stores the distinct points of source, and return the selection from its output.

    Return None if the points are a large part of source or of the free storage, or if their chunks have
    fewer than min_elements.
    """
    if source.dtype.hasobject or any(
        is_recomputed(node) or is_rechunk(node) for node in iterate_nodes(source)
    ):
        return None
    packed = pack_points(source, axes, points)
    chunk_count = prod(get_chunk_counts(packed.tiles))
    if (
        chunk_count * get_tile_elements(get_read_grid(source)) < min_elements
        or MIN_DECODED_RATIO * prod(packed.expression.shape) > prod(source.shape)
        or not get_policy(launch).can_keep(packed.expression)
    ):
        return None
    return take_expression(launch.evaluate(packed.expression, packed.tiles), axes[0], packed.ranks)


def _is_read_whole(node: Expression) -> bool:
    """Return whether evaluating all of node reads all of its children."""
    if type(node) is Reshape or type(node) is Strided:
        return prod(node.shape) == prod(node.base.shape)
    return is_formula(node)


def store_file_points(launch: Launch, expression: Expression) -> Expression:
    """Return expression, after adding a stage for each selection of points that it reads whole from files."""
    selections: dict[int, Gather] = {}
    visited, stack = set(), [expression]
    while stack:
        if id(node := stack.pop()) in visited or not has_source(node):
            continue
        visited.add(id(node))
        if type(node) is Gather:
            selections[id(node)] = node
        elif _is_read_whole(node):
            stack += node.get_children()
    nbytes = sum(map(get_nbytes, [expression, *selections.values()]))
    if not selections or not get_policy(launch).should_store_result(nbytes):
        return expression
    replacements: dict[int, Expression] = {}
    for key, node in selections.items():
        points = np.frombuffer(node.points.data, np.int64).reshape(len(node.axes), -1)
        # With one chunk along the indexed axes, the tasks of the read already decode each chunk once.
        if prod(get_chunk_counts(node.cells)) > 1 and 0 not in node.shape:
            stored = store_sparse_points(launch, node.base, node.axes, points, 2 * MIN_DECODED_ELEMENTS)
            replacements[key] = stored or node

    def replace_selections(node: Expression) -> Expression:
        if id(node) in visited and id(node) not in replacements and _is_read_whole(node):
            replacements[id(node)] = node.replace_children(
                tuple(map(replace_selections, node.get_children()))
            )
        return replacements.get(id(node), node)

    is_changed = any(node is not selections[key] for key, node in replacements.items())
    return replace_selections(expression) if is_changed else expression

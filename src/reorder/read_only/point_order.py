"""Sorts the points of a selection. Unsorted ones cannot be divided, because each part reads most blocks."""

from collections.abc import Callable
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.array.core.lowering import make_literal
from reorder.primitives.buffers import make_region_view
from reorder.primitives.expressions import Expression, Gather, Overlay, Take
from reorder.primitives.payload import IndexPayload
from reorder.protocol.grid import Region, make_full_region, merge_regions, replace_range
from reorder.protocol.version import encode_dtype


def load_unsorted_points(
    expression: Expression, read_expression: Callable[[Expression], NDArray[Any]]
) -> Expression | None:
    """Return expression with the values of its outermost unsorted selection, or None if it has none."""
    for node, region in _find_selections(expression).items():
        axis, data = (node.axis, node.indices) if isinstance(node, Take) else (node.axes[0], node.points)
        points = np.frombuffer(data.data, np.int64).reshape(-1, node.shape[axis])[:, slice(*region[axis])]
        if (np.diff(order := np.lexsort(points[::-1])) == 1).all():
            continue
        shape, data = (
            (*node.shape[:axis], len(order), *node.shape[axis + 1 :]),
            IndexPayload(points[:, order].tobytes()),
        )
        ordered = replace(node, shape=shape, **{"indices" if isinstance(node, Take) else "points": data})
        values = read_expression(make_region_view(ordered, replace_range(region, axis, 0, len(order))))
        patch, starts = (
            make_literal(values.take(order.argsort(), axis)),
            tuple([start for start, _ in region]),
        )
        loaded = Overlay(node.shape, encode_dtype(node.dtype), (node, patch), starts, (1,) * len(region))
        return _replace_node(expression, node, loaded)
    return None


def _find_selections(expression: Expression) -> dict[Gather | Take, Region]:
    """Return the bounding box of what expression reads of each selection, outermost first."""
    selections: dict[Gather | Take, Region] = {}
    nodes = [(expression, make_full_region(expression.shape))]
    for node, region in nodes:
        if isinstance(node, Gather | Take):
            selections[node] = merge_regions(selections.get(node, region), region)
        nodes += node.get_child_regions(region)
    return selections


def _replace_node(expression: Expression, old: Expression, new: Expression) -> Expression:
    if expression is old:
        return new
    children = tuple([_replace_node(child, old, new) for child in expression.get_children()])
    return expression.replace_children(children) if children else expression

"""Rewrites a concatenation of single indices of one file-backed expression as one indexed read.

Programs select stations or dates in a loop and join the results. As a concatenation, each selection would
repeat the description of its base, and decode the same chunks again.
"""

from collections.abc import Sequence

import numpy as np

from reorder.array.core.views import (
    StridedView,
    apply_view,
    gather_expression_points,
    get_unit_steps,
    take_expression,
)
from reorder.primitives.expressions import (
    Concatenate,
    Elementwise,
    Expression,
    Literal,
    Strided,
    get_structure_key,
    has_source,
    is_formula,
)

MIN_SELECTION_COUNT = 4


def merge_selections(parts: Sequence[Expression], axis: int) -> Expression | None:
    """Return parts joined along axis, or None unless they differ only in the index that they select."""
    first = parts[0]
    if len(parts) < MIN_SELECTION_COUNT or first.shape[axis] != 1 or 0 in first.shape:
        return None
    return _merge_parts(parts, axis) if has_source(first) else None


def _merge_parts(parts: Sequence[Expression], axis: int) -> Expression | None:
    first = parts[0]
    if any((type(part), part.shape, part.dtype) != (type(first), first.shape, first.dtype) for part in parts):
        return None
    if formulas := [part for part in parts if is_formula(part)]:
        return _merge_formulas(formulas, axis)
    views = [part for part in parts if type(part) is Strided]
    return _merge_views(views, axis) if views else None


def _merge_formulas(formulas: Sequence[Elementwise], axis: int) -> Elementwise | None:
    first = formulas[0]
    if len({(get_structure_key(item.instructions), len(item.operands)) for item in formulas}) > 1:
        return None
    operands = []
    for column in zip(*[item.operands for item in formulas], strict=True):
        operand: Expression | None = column[0]
        if not all(_is_same_expression(column[0], other) for other in column):
            operand = _merge_parts(column, axis) if len(column[0].shape) == len(first.shape) else None
        if operand is None:
            return None
        operands.append(operand)
    shape = (*first.shape[:axis], len(formulas), *first.shape[axis + 1 :])
    return Elementwise(shape, first.dtype_code, tuple(operands), first.instructions)


def _merge_views(views: Sequence[Strided], axis: int) -> Expression | None:
    first = views[0]
    if not all(view.steps == first.steps and _is_same_expression(view.base, first.base) for view in views):
        return None
    offsets = np.array([view.offsets for view in views], np.int64).reshape(len(views), -1)
    base_axes = np.flatnonzero((offsets != offsets[0]).any(axis=0)).tolist()
    rows = [row for length, row in zip(first.shape, first.steps, strict=True) if length > 1]
    if not base_axes or any(row[base_axis] for row in rows for base_axis in base_axes):
        return None
    # In this view, axis is replaced by the whole of each axis of the base along which the indices vary.
    units = get_unit_steps(len(first.offsets))
    view = StridedView(
        (*first.shape[:axis], *[first.base.shape[item] for item in base_axes], *first.shape[axis + 1 :]),
        tuple([0 if item in base_axes else offset for item, offset in enumerate(first.offsets)]),
        (*first.steps[:axis], *[units[item] for item in base_axes], *first.steps[axis + 1 :]),
    )
    expanded, points = apply_view(first.base, view), np.ascontiguousarray(offsets[:, base_axes].T)
    if len(base_axes) == 1:
        return take_expression(expanded, axis, points[0])
    return gather_expression_points(expanded, tuple(range(axis, axis + len(base_axes))), points)


def _is_same_expression(first: Expression, second: Expression) -> bool:
    """Compare by value the nodes that each selection builds anew, and all others by identity."""
    if type(first) is Strided and type(second) is Strided:
        is_same_view = (first.shape, first.offsets, first.steps) == (
            second.shape,
            second.offsets,
            second.steps,
        )
        return is_same_view and _is_same_expression(first.base, second.base)
    if type(first) is Concatenate and type(second) is Concatenate:
        return (first.axis, first.dtype, first.operands) == (second.axis, second.dtype, second.operands)
    return first is second or (
        type(first) is Literal and get_structure_key(first) == get_structure_key(second)
    )

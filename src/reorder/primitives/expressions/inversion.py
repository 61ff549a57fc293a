"""Inverts the views that only rearrange all elements of a stored array."""

from math import prod

from reorder.primitives.expressions.leaf_nodes import Stored
from reorder.primitives.expressions.nodes import Expression
from reorder.primitives.expressions.selection_nodes import Reshape, Strided
from reorder.protocol.version import Version


def _invert_steps(view: Strided, values: Expression) -> Strided | None:
    """Return None unless view transposes, reverses, or adds and removes axes of length 1."""
    base_shape = view.base.shape
    offsets, steps = [0] * len(view.shape), [[0] * len(view.shape) for _ in base_shape]
    for axis, (length, row) in enumerate(zip(view.shape, view.steps, strict=True)):
        if length == 1:
            continue
        if sum(map(abs, row)) != 1:
            return None
        base_axis = [bool(step) for step in row].index(True)
        if base_shape[base_axis] != length or any(steps[base_axis]):
            return None
        steps[base_axis][axis], offsets[axis] = row[base_axis], view.offsets[base_axis]
    return Strided(values, base_shape, tuple(offsets), tuple(map(tuple, steps)))


def invert_view(view: Expression, values: Expression) -> tuple[Version, Expression] | None:
    """values must equal view. Return the version of view, and an equal expression over values."""
    if type(view) is Stored:
        return view.version, values
    if type(view) is Reshape:
        return invert_view(view.base, Reshape(values, view.base.shape))
    if type(view) is Strided and prod(view.shape) == prod(view.base.shape) > 0:
        inverse = _invert_steps(view, values)
        return None if inverse is None else invert_view(view.base, inverse)
    return None

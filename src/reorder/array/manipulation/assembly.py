"""NumPy's shorthands for joining, splitting and rotating arrays, expressed as views and concatenation."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate, pairwise
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from reorder.array.core.array import Array
from reorder.array.core.creation import asarray
from reorder.array.core.dispatch import implements
from reorder.array.manipulation.shapes import flip, moveaxis, slice_axis, swapaxes


def _add_axes(function: Callable[..., Any], *values: Any) -> Any:
    """Reshape each value as function, which is one of the atleast_ family, would."""
    arrays = tuple(
        array.reshape(function(np.broadcast_to(0, array.shape)).shape) for array in map(asarray, values)
    )
    return arrays[0] if len(arrays) == 1 else arrays


implements(np.atleast_1d)(partial(_add_axes, np.atleast_1d))
implements(np.atleast_2d)(partial(_add_axes, np.atleast_2d))
implements(np.atleast_3d)(partial(_add_axes, np.atleast_3d))


def _join_along(function: Callable[..., Any], axis: int, tup: Sequence[Any], **options: Any) -> Any:
    arrays = [_add_axes(function, value) for value in tup]
    return np.concatenate(arrays, min(axis, arrays[0].ndim - 1), **options)


implements(np.vstack)(partial(_join_along, np.atleast_2d, 0))
implements(np.hstack)(partial(_join_along, np.atleast_1d, 1))
implements(np.dstack)(partial(_join_along, np.atleast_3d, 2))


@implements(np.column_stack)
def stack_columns(tup: Sequence[Any]) -> Any:
    return np.concatenate(
        [array.reshape(-1, 1) if array.ndim < 2 else array for array in map(asarray, tup)], 1
    )


@implements(np.append)
def append_values(arr: Any, values: Any, axis: int | None = None) -> Any:
    return np.concatenate([asarray(arr), asarray(values)], axis)


@implements(np.unstack)
def unstack(x: Array, /, *, axis: int = 0) -> tuple[Array, ...]:
    return tuple(moveaxis(x, axis, 0))


@implements(np.array_split)
def split_unevenly(ary: Array, indices_or_sections: Any, axis: int = 0) -> list[Array]:
    axis, sections = normalize_axis_index(axis, ary.ndim), np.asarray(indices_or_sections).tolist()
    if isinstance(sections, list):
        bounds = [0, *sections, ary.shape[axis]]
    elif sections <= 0:
        raise ValueError(f"the number of sections must be positive, not {sections}")
    else:
        length, remainder = divmod(ary.shape[axis], sections)
        bounds = list(accumulate((length + (index < remainder) for index in range(sections)), initial=0))
    return [slice_axis(ary, axis, slice(start, stop)) for start, stop in pairwise(bounds)]


@implements(np.split)
def split_evenly(ary: Array, indices_or_sections: Any, axis: int = 0) -> list[Array]:
    parts = split_unevenly(ary, indices_or_sections, axis)
    if not np.ndim(indices_or_sections) and parts[0].shape != parts[-1].shape:
        raise ValueError(f"length={ary.shape[axis]} is not a multiple of {len(parts)} sections")
    return parts


implements(np.flipud)(partial(flip, axis=0))
implements(np.fliplr)(partial(flip, axis=1))


@implements(np.rot90)
def rotate_quarter_turns(m: Array, k: int = 1, axes: Any = (0, 1)) -> Array:
    first, second = normalize_axis_tuple(axes, m.ndim)
    for _ in range(k % 4):
        m = swapaxes(flip(m, second), first, second)
    return m


@implements(np.rollaxis)
def roll_axis(a: Array, axis: int, start: int = 0) -> Array:
    axis, position = normalize_axis_index(axis, a.ndim), start + a.ndim if start < 0 else start
    if not 0 <= position <= a.ndim:
        raise np.exceptions.AxisError(start, a.ndim, "start")
    return moveaxis(a, axis, position - (axis < position))


def _get_nesting_depth(arrays: Any) -> int:
    if isinstance(arrays, tuple):
        raise TypeError("block accepts nested lists, not tuples")
    if not isinstance(arrays, list):
        return 0
    if len(depths := set(map(_get_nesting_depth, arrays))) != 1:
        raise ValueError("the lists of block must not be empty, and must be nested equally deep")
    return depths.pop() + 1


def _get_max_ndim(arrays: Any) -> int:
    return max(map(_get_max_ndim, arrays)) if isinstance(arrays, list) else np.ndim(arrays)


@implements(np.block)
def assemble_blocks(arrays: Any) -> Any:
    depth = _get_nesting_depth(arrays)
    ndim = max(depth, _get_max_ndim(arrays))

    def join_level(level: Any, axis: int) -> Any:
        if not axis:
            return (array := asarray(level))[(*[None] * (ndim - array.ndim), ...)]
        return np.concatenate([join_level(item, axis + 1) for item in level], axis)

    return join_level(arrays, -depth) if depth else asarray(arrays, copy=True)


@implements(np.insert)
def insert_values(arr: Any, obj: Any, values: Any, axis: int | None = None) -> Any:
    array = asarray(arr).reshape(-1) if axis is None else asarray(arr)
    axis = normalize_axis_index(axis or 0, array.ndim)
    obj = obj.compute() if isinstance(obj, Array) else obj
    inserted = asarray(values, array.dtype)
    inserted = inserted[(*[None] * (array.ndim - inserted.ndim), ...)]
    if not isinstance(obj, slice) and not np.ndim(obj):
        inserted = moveaxis(inserted, 0, axis)
    # NumPy orders the positions of the old elements and of the new ones, which follow them here.
    length = array.shape[axis]
    count = len(np.insert(np.empty(length, bool), obj, np.empty(inserted.shape[axis], bool))) - length
    order = np.insert(np.arange(length), obj, np.arange(length, length + count))
    inserted = np.broadcast_to(inserted, (*array.shape[:axis], count, *array.shape[axis + 1 :]))  # type: ignore[assignment]
    return np.take(np.concatenate([array, inserted], axis), order, axis)

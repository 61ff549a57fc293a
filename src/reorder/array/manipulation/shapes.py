"""NumPy functions that return views, or only inspect metadata."""

import operator
from math import prod
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple
from numpy.lib.stride_tricks import sliding_window_view

from reorder.array.core.array import Array
from reorder.array.core.chunking import check_shape_size
from reorder.array.core.creation import asarray, detach_selection, normalize_shape
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import copy_expression
from reorder.array.core.views import (
    Shape,
    StridedView,
    get_unit_steps,
    make_broadcast_view,
    make_layout,
    make_reshape_view,
    make_slice_view,
    make_transpose_view,
    reshape_expression,
)
from reorder.primitives.tiling import reshape_tiles


def permute_axes(array: Array, order: Any) -> Array:
    """Return the view whose axis k is axis order[k], or a new axis where that is -1."""
    return array.make_view(make_transpose_view(array.shape, tuple(order)))


def slice_axis(array: Array, axis: int, key: slice) -> Array:
    selected = range(array.shape[axis])[key]
    return array.make_view(
        make_slice_view(array.shape, axis % array.ndim, selected.start, len(selected), selected.step)
    )


@implements(np.transpose)
def transpose(a: Array, axes: Any = None) -> Array:
    order = range(a.ndim)[::-1] if axes is None else normalize_axis_tuple(axes, a.ndim)
    if len(order) != a.ndim:
        raise ValueError(f"axes={axes} don't match an array of ndim={a.ndim}")
    return detach_selection(permute_axes(a, order))


@implements(np.swapaxes)
def swapaxes(a: Array, axis1: int, axis2: int) -> Array:
    order = list(range(a.ndim))
    first, second = normalize_axis_index(axis1, a.ndim), normalize_axis_index(axis2, a.ndim)
    order[first], order[second] = second, first
    return permute_axes(a, order)


@implements(np.matrix_transpose)
def transpose_matrices(x: Array, /) -> Array:
    if x.ndim < 2:
        raise ValueError(f"a matrix transpose needs at least 2 axes, but ndim={x.ndim}")
    return swapaxes(x, -1, -2)


@implements(np.moveaxis)
def moveaxis(a: Array, source: Any, destination: Any) -> Array:
    source = normalize_axis_tuple(source, a.ndim, "source")
    destination = normalize_axis_tuple(destination, a.ndim, "destination")
    if len(source) != len(destination):
        raise ValueError(f"source={source} and destination={destination} must have the same length")
    moved = dict(zip(destination, source, strict=True))
    others = (axis for axis in range(a.ndim) if axis not in source)
    return permute_axes(a, [moved[axis] if axis in moved else next(others) for axis in range(a.ndim)])


@implements(np.expand_dims)
def expand_dims(a: Array, axis: Any) -> Array:
    ndim = a.ndim + (len(axis) if isinstance(axis, tuple | list) else 1)
    new_axes = normalize_axis_tuple(axis, ndim)
    old_axes = iter(range(a.ndim))
    return permute_axes(a, [-1 if index in new_axes else next(old_axes) for index in range(ndim)])


@implements(np.squeeze)
def squeeze(a: Array, axis: Any = None) -> Array:
    unit_axes = {index for index, length in enumerate(a.shape) if length == 1}
    removed = unit_axes if axis is None else set(normalize_axis_tuple(axis, a.ndim))
    if not removed <= unit_axes:
        raise ValueError(f"cannot squeeze axis={axis} of shape={a.shape}: its length is not 1")
    return permute_axes(a, [index for index in range(a.ndim) if index not in removed])


@implements(np.flip)
def flip(m: Array, axis: Any = None) -> Array:
    for index in range(m.ndim) if axis is None else normalize_axis_tuple(axis, m.ndim):
        m = slice_axis(m, index, slice(None, None, -1))
    return m


@implements(np.broadcast_to)
def broadcast_to(array: Array, shape: Any, subok: bool = False) -> Array:
    return array.make_view(make_broadcast_view(array.shape, normalize_shape(shape)), writeable=False)


@implements(np.broadcast_arrays)
def broadcast_arrays(*args: Any, subok: bool = False) -> tuple[Array, ...]:
    arrays = list(map(asarray, args))
    shape = np.broadcast_shapes(*(array.shape for array in arrays))
    return tuple(array if array.shape == shape else broadcast_to(array, shape) for array in arrays)


@implements(sliding_window_view)
def make_sliding_windows(
    x: Array, window_shape: Any, axis: Any = None, *, subok: bool = False, writeable: bool = False
) -> Array:
    if writeable:
        raise ValueError("sliding windows of an Array are read-only, but writeable=True")
    windows = normalize_shape(window_shape)
    axes = range(x.ndim) if axis is None else normalize_axis_tuple(axis, x.ndim, allow_duplicate=True)
    if len(axes) != len(windows):
        raise ValueError(f"window_shape={windows} must have one entry for each of the axes {tuple(axes)}")
    shape = list(x.shape)
    for index, window in zip(axes, windows, strict=True):
        if window > shape[index]:
            raise ValueError(f"window_shape={windows} cannot be larger than the input shape={x.shape}")
        shape[index] -= window - 1
    units = get_unit_steps(x.ndim)
    view = StridedView((*shape, *windows), (0,) * x.ndim, (*units, *(units[index] for index in axes)))
    return x.make_view(view, writeable=False)


@implements(np.diagonal)
def get_diagonal(a: Array, offset: int = 0, axis1: int = 0, axis2: int = 1) -> Array:
    if a.ndim < 2:
        raise ValueError(f"a diagonal needs at least 2 axes, but ndim={a.ndim}")
    first, second = normalize_axis_tuple((axis1, axis2), a.ndim)
    offsets = [0] * a.ndim
    offsets[second if offset > 0 else first] = abs(operator.index(offset))
    length = max(0, min(a.shape[first] - offsets[first], a.shape[second] - offsets[second]))
    others = [axis for axis in range(a.ndim) if axis not in (first, second)]
    units = get_unit_steps(a.ndim)
    steps = (*(units[axis] for axis in others), tuple(map(operator.add, units[first], units[second])))
    view = StridedView((*(a.shape[axis] for axis in others), length), tuple(offsets), steps)
    return a.make_view(view, writeable=False)


def _resolve_shape(shape: Any, size: int) -> Shape:
    lengths = tuple(map(operator.index, shape)) if np.iterable(shape) else (operator.index(shape),)
    known = [length for length in lengths if length >= 0]
    if len(known) == len(lengths) - 1 and 0 not in known:
        lengths = tuple(size // prod(known) if length < 0 else length for length in lengths)
    if prod(lengths) != size or min(lengths, default=0) < 0:
        raise ValueError(f"cannot reshape array of size {size} into shape {shape}")
    return lengths


@implements(np.reshape)
def reshape(a: Array, /, shape: Any, order: str = "C", *, copy: bool | None = None) -> Array:
    """Return a view where NumPy would for a C-contiguous base, and otherwise a copy."""
    shape = _resolve_shape(shape, a.size)
    check_shape_size(shape)
    if order not in ("C", "F", "A", None):
        raise ValueError(f"order must be 'C', 'F' or 'A', not {order!r}")
    if order == "F" or (order == "A" and make_layout(a.register_shape, a.views).flags.fnc):
        return reshape(a.T, shape[::-1], copy=copy).T
    if not copy and _can_reshape_view(a, shape):
        return a.make_view(make_reshape_view(a.shape, shape))
    if copy is False:
        raise ValueError(f"reshaping this view to shape={shape} requires a copy, but copy=False")
    with a.session.begin_launch("reshape") as launch:
        expression = reshape_expression(a.get_expression(), shape)
        return copy_expression(launch, expression, reshape_tiles(a.tiles, a.shape, shape))


def _can_reshape_view(array: Array, shape: Shape) -> bool:
    if array.views:
        try:
            make_layout(array.register_shape, array.views).reshape(shape, copy=False)
        except ValueError:
            return False
    return True


@implements(np.ravel)
def ravel(a: Array, order: str = "C") -> Array:
    layout = make_layout(a.register_shape, a.views)
    if order == "K":
        return ravel(permute_axes(a, sorted(range(a.ndim), key=lambda axis: -abs(layout.strides[axis]))))
    is_fortran = order == "F" or (order == "A" and layout.flags.fnc)
    is_contiguous = layout.flags.f_contiguous if is_fortran else layout.flags.c_contiguous
    return reshape(a, -1, order, copy=not is_contiguous)


def _make_placeholder(value: Any) -> Any:
    """Replace an Array by a NumPy array of the same shape and dtype that takes no memory."""
    return np.broadcast_to(np.empty((), value.dtype), value.shape) if isinstance(value, Array) else value


def _register_metadata_function(function: Any) -> None:
    @implements(function)
    def call_on_placeholders(*args: Any, **kwargs: Any) -> Any:
        return function(*map(_make_placeholder, args), **{k: _make_placeholder(v) for k, v in kwargs.items()})


for _function in (np.shape, np.ndim, np.size, np.iscomplexobj, np.isrealobj, np.can_cast, np.common_type):
    _register_metadata_function(_function)


@implements(np.result_type)
def get_result_type(*arrays_and_dtypes: Any) -> np.dtype[Any]:
    return np.result_type(
        *[value.dtype if isinstance(value, Array) else value for value in arrays_and_dtypes]
    )


@implements(np.may_share_memory)
def may_share_memory(a: Any, b: Any, /, max_work: Any = None) -> bool:
    return isinstance(a, Array) and isinstance(b, Array) and a.register is b.register

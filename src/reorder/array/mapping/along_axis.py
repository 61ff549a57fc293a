"""np.apply_along_axis: a user function on each lane of an array."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.creation import asarray
from reorder.array.core.dispatch import implements
from reorder.primitives.execution import TaskContext
from reorder.primitives.kernel_results import cast_result
from reorder.primitives.masks import convert_unmasked
from reorder.primitives.payload import pack_object


def _apply_to_lanes(
    function: Callable[..., Any], axis: int, context: TaskContext, tile: NDArray[Any]
) -> None:
    (output,) = context.outputs
    for index in np.ndindex(*tile.shape[:axis], *tile.shape[axis + 1 :]):
        key = (*index[:axis], ..., *index[axis:])
        result = function(tile[key])
        output[key] = result if output.dtype.hasobject else convert_unmasked(result, output.dtype)


def _call_and_cast(function: Callable[..., Any], dtype: np.dtype[Any], lane: NDArray[Any]) -> Any:
    return cast_result(function(lane), dtype)


def apply_along_axis(
    func1d: Callable[..., Any],
    axis: int,
    arr: Any,
    *args: Any,
    dtype: Any = None,
    shape: Any = None,
    **kwargs: Any,
) -> Array:
    """Call func1d(lane, *args, **kwargs) on each lane. shape and dtype are those of one result.

    Unless both are given, the driver also calls func1d on the first lane to find them.
    """
    return _launch_lanes(lambda lane: func1d(lane, *args, **kwargs), axis, asarray(arr), dtype, shape)


@implements(np.apply_along_axis)
def _apply_numpy_along_axis(
    func1d: Callable[..., Any], axis: int, arr: Array, *args: Any, **kwargs: Any
) -> Array:
    return _launch_lanes(lambda lane: func1d(lane, *args, **kwargs), axis, arr, None, None)


def _launch_lanes(function: Callable[..., Any], axis: int, arr: Array, dtype: Any, shape: Any) -> Array:
    axis = normalize_axis_index(axis, arr.ndim)
    if 0 in arr.shape[:axis] + arr.shape[axis + 1 :]:
        raise ValueError(f"apply_along_axis requires at least one lane, but shape={arr.shape}")
    if dtype is not None:
        function = partial(_call_and_cast, function, np.dtype(dtype))
    kernel = pack_object(partial(_apply_to_lanes, function, axis))
    if dtype is None or shape is None:
        first = np.asarray(
            function(np.asarray(arr[(0,) * axis + (slice(None),) + (0,) * (arr.ndim - axis - 1)]))
        )
        dtype, shape = first.dtype if dtype is None else dtype, first.shape if shape is None else shape
    sizes = dict(enumerate(shape, start=arr.ndim))
    labels = [*range(axis), *sizes, *range(axis + 1, arr.ndim)]
    return apply_blockwise(
        "apply_along_axis",
        kernel,
        [(arr, range(arr.ndim))],
        [(labels, dtype)],
        sizes=sizes,
        per_tile=True,
        takes_context=True,
    )[0]


@implements(np.apply_over_axes)
def apply_over_axes(func: Callable[..., Any], a: Array, axes: Any) -> Any:
    result: Any = a
    for axis in normalize_axis_tuple(axes, a.ndim, allow_duplicate=True):
        result = func(result, axis)
        result = np.expand_dims(result, axis) if result.ndim < a.ndim else result
        if result.ndim != a.ndim:
            raise ValueError(f"func returned shape={result.shape}, but must keep or remove only axis={axis}")
    return result

"""Lowers a rolling reduction to one launch."""

import copy
from typing import Any

import xarray as xr
from xarray.computation.rolling import DataArrayRolling
from xarray.core import duck_array_ops

from reorder.array.core.array import Array
from reorder.array.reductions.rolling import ROLLING_NAMES, reduce_windows
from reorder.xarray.compat.patching import Original, Patch

_MOMENTS = (duck_array_ops.std, duck_array_ops.var, duck_array_ops.median)
_SUPPORTED_OPTIONS = {
    "bottleneck_move_func",
    "numbagg_move_func",
    "rolling_agg_func",
    "keep_attrs",
    "fillna",
    "skipna",
    "sliding_window_view_kwargs",
}


def reduce_rolling(original: Original, rolling: Any, array_agg_func: Any, **options: Any) -> Any:
    data = rolling.obj
    if type(data.variable._data) is not Array:
        return original(rolling, array_agg_func, **options)
    # Of the rolling reductions, only the mean has no array_agg_func.
    names = (name for name in ROLLING_NAMES if getattr(duck_array_ops, name) is array_agg_func)
    name = "mean" if array_agg_func is None else next(names, None)
    # xarray's result for these is float64, except that it would pad booleans with NaN as Python objects.
    if (data.dtype.kind in "biu" and name in ("sum", "mean")) or (
        data.dtype == bool and array_agg_func in _MOMENTS
    ):
        rolling = copy.copy(rolling)
        data = rolling.obj = data.astype(float)
    if name is None or data.dtype.char not in "fd" or not data.size or not set(options) <= _SUPPORTED_OPTIONS:
        options.update(bottleneck_move_func=None, numbagg_move_func=None)
        result = original(rolling, array_agg_func, **options)
        # Padding has shifted the tiles.
        return result.copy(deep=False, data=result.data.rechunk(data.chunks))
    halos = {}
    for dimension, window, is_centered in zip(rolling.dim, rolling.window, rolling.center, strict=True):
        before = window // 2 if is_centered else window - 1
        halos[data.get_axis_num(dimension)] = (before, window - 1 - before)
    array = reduce_windows(data.data, name, halos, rolling.min_periods)
    return data._replace(xr.Variable(data.dims, array, data.attrs if options["keep_attrs"] else None))


def reduce_with_function(original: Original, rolling: Any, *args: Any, **options: Any) -> Any:
    """Padding with NaN would turn booleans into Python objects, which only the client can hold."""
    if type(rolling.obj.variable._data) is Array and rolling.obj.dtype == bool and "fillna" not in options:
        rolling = copy.copy(rolling)
        rolling.obj = rolling.obj.astype(float)
    return original(rolling, *args, **options)


PATCHES = [
    Patch(DataArrayRolling, "reduce", reduce_with_function),
    Patch(DataArrayRolling, "_array_reduce", reduce_rolling),
]
PRIVATE_ATTRIBUTES = ["xarray:Variable._data", "xarray:DataArray._replace"]

"""Lowers a rolling reduction to one launch."""

from typing import Any

import xarray as xr
from xarray.computation.rolling import DataArrayRolling
from xarray.core import duck_array_ops

from reorder.array.core.array import Array
from reorder.array.reductions.rolling import ROLLING_NAMES, reduce_windows
from reorder.xarray.compat.patching import Original, Patch


def reduce_rolling(original: Original, rolling: Any, array_agg_func: Any, **options: Any) -> Any:
    data = rolling.obj
    if type(data.variable._data) is not Array:
        return original(rolling, array_agg_func, **options)
    # Of the rolling reductions, only the mean has no array_agg_func.
    names = (name for name in ROLLING_NAMES if getattr(duck_array_ops, name) is array_agg_func)
    name = "mean" if array_agg_func is None else next(names, None)
    if (
        name is None
        or data.dtype.char not in "fd"
        or not data.size
        or {"dim", "dtype", "min_count"} & set(options)
    ):
        options.update(bottleneck_move_func=None, numbagg_move_func=None)
        return original(rolling, array_agg_func, **options)
    halos = {}
    for dimension, window, is_centered in zip(rolling.dim, rolling.window, rolling.center, strict=True):
        before = window // 2 if is_centered else window - 1
        halos[data.get_axis_num(dimension)] = (before, window - 1 - before)
    array = reduce_windows(data.data, name, halos, rolling.min_periods)
    return data._replace(xr.Variable(data.dims, array, data.attrs if options["keep_attrs"] else None))


PATCHES = [
    Patch(DataArrayRolling, "_array_reduce", reduce_rolling),
]
PRIVATE_ATTRIBUTES = ["xarray:Variable._data", "xarray:DataArray._replace"]

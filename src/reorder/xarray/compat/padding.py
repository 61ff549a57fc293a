"""Pads large distributed Booleans as float64. xarray uses Python objects, which only the client can hold.

Smaller ones keep xarray's result, because `mask & mask.shift(time=1).fillna(False)` fails with floats.
"""

from typing import Any

import numpy as np
import xarray as xr
from xarray.core.dtypes import NA

from reorder.array.core.array import Array
from reorder.xarray.compat.patching import Original, Patch


def _promote_booleans(variable: Any, is_filled_with_nan: bool) -> Any:
    if (
        is_filled_with_nan
        and type(array := variable._data) is Array
        and array.dtype == bool
        and array.size * np.dtype(object).itemsize > array.session.max_gather_bytes
    ):
        return variable._replace(data=array.astype(float))
    return variable


def shift_dimension(original: Original, variable: Any, dim: Any, count: int, fill_value: Any = NA) -> Any:
    return original(_promote_booleans(variable, fill_value is NA), dim, count, fill_value)


def pad_variable(original: Original, variable: Any, *args: Any, **options: Any) -> Any:
    values = dict(zip(("pad_width", "mode", "stat_length", "constant_values"), args, strict=False), **options)
    fill_value = values.get("constant_values")
    has_nan = values.get("mode", "constant") == "constant" and (fill_value is None or fill_value is NA)
    return original(_promote_booleans(variable, has_nan), *args, **options)


def make_windows(original: Original, variable: Any, *args: Any, **options: Any) -> Any:
    values = dict(zip(("dim", "window", "window_dim", "center", "fill_value"), args, strict=False), **options)
    return original(_promote_booleans(variable, values.get("fill_value", NA) is NA), *args, **options)


PATCHES = [
    Patch(xr.Variable, "_shift_one_dim", shift_dimension),
    Patch(xr.Variable, "pad", pad_variable),
    Patch(xr.Variable, "rolling_window", make_windows),
]
PRIVATE_ATTRIBUTES = ["xarray:Variable._data", "xarray:Variable._replace"]

"""Pads distributed Booleans as float64. xarray would use Python objects, which only the client can hold."""

from typing import Any

import xarray as xr
from xarray.core.dtypes import NA

from reorder.array.core.array import Array
from reorder.xarray.compat.patching import Original, Patch


def _promote_booleans(variable: Any, is_filled_with_nan: bool) -> Any:
    if is_filled_with_nan and type(variable._data) is Array and variable.dtype == bool:
        return variable._replace(data=variable.data.astype(float))
    return variable


def shift_dimension(original: Original, variable: Any, dim: Any, count: int, fill_value: Any = NA) -> Any:
    return original(_promote_booleans(variable, fill_value is NA), dim, count, fill_value)


def pad_variable(original: Original, variable: Any, *args: Any, **options: Any) -> Any:
    values = dict(zip(("pad_width", "mode", "stat_length", "constant_values"), args, strict=False), **options)
    fill_value = values.get("constant_values")
    has_nan = values.get("mode", "constant") == "constant" and (fill_value is None or fill_value is NA)
    return original(_promote_booleans(variable, has_nan), *args, **options)


def make_windows(original: Original, variable: Any, *args: Any, fill_value: Any = NA, **options: Any) -> Any:
    return original(_promote_booleans(variable, fill_value is NA), *args, fill_value=fill_value, **options)


PATCHES = [
    Patch(xr.Variable, "_shift_one_dim", shift_dimension),
    Patch(xr.Variable, "pad", pad_variable),
    Patch(xr.Variable, "rolling_window", make_windows),
]
PRIVATE_ATTRIBUTES = ["xarray:Variable._data", "xarray:Variable._replace"]

"""Keeps arithmetic with a masked array on the cluster. xarray replaces masked results by NaN."""

from typing import Any

import numpy as np
import xarray as xr
from xarray.core import dtypes, duck_array_ops

from reorder.array.core.array import Array
from reorder.array.core.masked_operands import has_masked_elements
from reorder.xarray.compat.patching import Original, Patch


def apply_binary_operator(original: Original, variable: Any, other: Any, *args: Any, **options: Any) -> Any:
    if type(variable._data) is not Array or not has_masked_elements(other) or other.dtype.kind not in "biufc":
        return original(variable, other, *args, **options)
    result = original(variable, other.filled(1), *args, **options)
    fill_value = dtypes.maybe_promote(result.dtype)[1]
    select_valid: Any = duck_array_ops.where_method
    return result.copy(data=select_valid(result.data, ~np.ma.getmaskarray(other), fill_value))


PATCHES = [Patch(xr.Variable, "_binary_op", apply_binary_operator)]
PRIVATE_ATTRIBUTES = ["xarray:Variable._data", "xarray.core.dtypes:maybe_promote"]

"""Keeps arrays of dates on the cluster, which xarray does only for Dask."""

from typing import Any

import numpy as np
from xarray.core import accessor_dt, duck_array_ops
from xarray.core.accessor_dt import _access_through_series

from reorder.array.core.array import Array
from reorder.xarray.compat.patching import Original, Patch


def find_missing(original: Original, values: Any, /) -> Any:
    return np.isnat(values) if type(values) is Array and values.dtype.kind in "mM" else original(values)


def is_mappable(original: Original, values: Any, /) -> bool:
    """Make the dt accessor call the chunk manager's map_blocks, which it otherwise does only for Dask."""
    return (type(values) is Array and not values.dtype.hasobject) or bool(original(values))


def get_date_field(original: Original, values: Any, name: str, dtype: Any) -> Any:
    """Let the data choose the dtype: an integer field is floating-point if there is a NaT."""
    if type(values) is not Array or values.dtype.hasobject or np.dtype(dtype).kind != "i":
        return original(values, name, dtype)
    if name == "isocalendar":
        return values.map_blocks(_access_through_series, name, new_axis=0, chunks=((3,), *values.chunks))
    field = values.map_blocks(_access_through_series, name)
    return field.astype(dtype) if field.dtype.kind == "i" else field


PATCHES = [
    Patch(duck_array_ops, "pandas_isnull", find_missing),
    Patch(accessor_dt, "is_duck_dask_array", is_mappable),
    Patch(accessor_dt, "_get_date_field", get_date_field),
]

"""Keeps arrays of dates on the cluster, which xarray does only for Dask."""

from typing import Any

import numpy as np
from xarray.core import accessor_dt, duck_array_ops
from xarray.core.accessor_dt import _access_through_series

from reorder.array.core.array import Array
from reorder.xarray.compat.patching import Original, Patch


def find_missing(original: Original, values: Any, /) -> Any:
    return np.isnat(values) if type(values) is Array and values.dtype.kind in "mM" else original(values)


def _gather_objects(values: Any) -> Any:
    """Return cftime dates as a NumPy array, because no task can compute with Python objects."""
    return values.compute() if type(values) is Array and values.dtype.hasobject else values


def get_dates(original: Original, obj: Any, /) -> Any:
    return _gather_objects(original(obj))


def format_dates(original: Original, values: Any, date_format: str) -> Any:
    return original(_gather_objects(values), date_format)


def convert_durations(original: Original, array: Any, datetime_unit: str) -> Any:
    return original(_gather_objects(array), datetime_unit)


def is_mappable(original: Original, values: Any, /) -> bool:
    """Make the dt accessor call the chunk manager's map_blocks, which it otherwise does only for Dask."""
    return type(values) is Array or bool(original(values))


def get_date_field(original: Original, values: Any, name: str, dtype: Any) -> Any:
    """An integer field is floating-point if there is a NaT."""
    if type(values) is Array and name == "season":
        return values.map_blocks(_access_through_series, name, dtype="U3")
    if type(values) is not Array or np.dtype(dtype).kind != "i":
        return original(values, name, dtype)
    if np.isnat(values).any():
        dtype = _access_through_series(np.array(["NaT"], values.dtype), name).dtype  # type: ignore[no-untyped-call]
    layout = {"new_axis": 0, "chunks": ((3,), *values.chunks)} if name == "isocalendar" else {}
    return values.map_blocks(_access_through_series, name, dtype=dtype, **layout)


PATCHES = [
    Patch(duck_array_ops, "pandas_isnull", find_missing),
    Patch(duck_array_ops, "py_timedelta_to_float", convert_durations),
    Patch(accessor_dt, "_index_or_data", get_dates),
    Patch(accessor_dt, "_strftime", format_dates),
    Patch(accessor_dt, "is_duck_dask_array", is_mappable),
    Patch(accessor_dt, "_get_date_field", get_date_field),
]

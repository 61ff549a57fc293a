"""Keeps the objects of other chunk managers, such as Dask, working while reorder is the default."""

from typing import Any

import xarray as xr
from xarray.core import duck_array_ops, groupby
from xarray.namedarray.parallelcompat import list_chunkmanagers
from xarray.namedarray.pycompat import is_chunked_array

from reorder.array.core.array import Array
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.foreign_operands import compute_foreign_operands
from reorder.xarray.objects import Labelled, get_variables


def promote_operands(original: Original, operands: Any, /, *args: Any, **options: Any) -> Any:
    """Do not let where, concat or stack move an Array into another library's chunked array."""
    operands = list(operands)
    if any(type(item) is Array for item in operands):
        operands = compute_foreign_operands(operands)
    return original(operands, *args, **options)


def call_with_own_manager(original: Original, *args: Any, **options: Any) -> Any:
    """Replace a function that chunks with the default manager, even if its arguments belong to another."""
    arrays = [array for value in (*args, *options.values()) for array in _list_chunked_arrays(value)]
    if arrays and not any(isinstance(array, Array) for array in arrays):
        for name, manager in list_chunkmanagers().items():
            if manager.is_chunked_array(arrays[0]):
                with xr.set_options(chunk_manager=name):  # type: ignore[no-untyped-call]
                    return original(*args, **options)
    return original(*args, **options)


def _list_chunked_arrays(value: Any) -> list[Any]:
    if isinstance(value, groupby.GroupBy):
        value = value._original_obj
    variables = get_variables(value).values() if isinstance(value, Labelled) else [value]
    return [
        item._data for item in variables if isinstance(item, xr.Variable) and is_chunked_array(item._data)
    ]


PATCHES = [
    Patch(duck_array_ops, "as_shared_dtype", promote_operands),
    Patch(xr.Dataset, "chunk", call_with_own_manager),
    Patch(xr.Dataset, "interp", call_with_own_manager),
    Patch(xr.Variable, "chunk", call_with_own_manager),
    Patch(groupby.GroupBy, "_binary_op", call_with_own_manager),
    *[Patch(owner, "map_blocks", call_with_own_manager) for owner in (xr, xr.Dataset, xr.DataArray)],
]
PRIVATE_ATTRIBUTES = ["xarray:Variable._data", "xarray.core.groupby:GroupBy._original_obj"]

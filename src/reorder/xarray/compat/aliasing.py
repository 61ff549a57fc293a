"""Keeps the variables that derive from an opened, unwritten variable from aliasing it.

xarray gives a shallow copy, a renamed or a merged variable the same array. Each gets an Array of its own
instead, which shares the register until it is written.
"""

from collections.abc import Mapping
from typing import Any

import xarray as xr
from xarray.core import duck_array_ops, variable
from xarray.structure import concat, merge

from reorder.array.core.array import Array
from reorder.array.core.lowering import create_snapshot
from reorder.xarray.compat.patching import Original, Patch


def share_until_written(original: Original, *args: Any, **options: Any) -> Any:
    """Replace as_compatible_data, through which every Variable receives its array."""
    data = original(*args, **options)
    return data.make_lazy_copy() if type(data) is Array and data.is_opened_variable else data


def compare_without_reading(original: Original, first: Any, second: Any, /) -> Any:
    """xarray compares the identities of the arrays, and otherwise reads both."""
    if type(first) is type(second) is Array and first.register is second.register:
        return first.views == second.views or original(first, second)
    return original(first, second)


def join_opened_variables(original: Original, variables: Any, *args: Any, **options: Any) -> Any:
    """The result of open_mfdataset or concat counts as opened. That of np.concatenate does not."""
    result = original(variables := list(variables), *args, **options)
    if type(result._data) is Array:
        result._data.is_opened_variable = all(
            type(item._data) is Array and item._data.is_opened_variable for item in variables
        )
    return result


def copy_reshaped_variable(original: Original, *args: Any, **options: Any) -> Any:
    """Without chunks, stack and unstack load the values, so a selection of their result is an alias."""
    result = original(*args, **options)
    if type(result._data) is Array and result._data.is_opened_variable:
        result._data = create_snapshot(result._data)
    return result


def update_in_place(original: Original, data: Any, other: Any) -> None:
    """update builds every Variable again. Those that it does not assign must keep their Arrays."""
    other = other if isinstance(other, Mapping) else dict(other)
    arrays = {
        name: item._data
        for name, item in data.variables.items()
        if name not in other or getattr(getattr(other[name], "variable", None), "_data", None) is item._data
    }
    original(data, other)
    for name, item in data.variables.items():
        old, new = arrays.get(name), item._data
        if (
            type(old) is Array
            and type(new) is Array
            and old.register is new.register
            and old.views == new.views
        ):
            item._data = old


PRIVATE_ATTRIBUTES = ["xarray:Variable._data", "xarray:Variable._in_memory"]
PATCHES = [
    Patch(concat, "concat_vars", join_opened_variables),
    *[Patch(owner, "update", update_in_place) for owner in (xr.Coordinates, xr.Dataset, xr.DataTree)],
    *[Patch(xr.Variable, name, copy_reshaped_variable) for name in ("stack", "unstack")],
    Patch(variable, "as_compatible_data", share_until_written),
    *[
        Patch(module, "lazy_array_equiv", compare_without_reading)
        for module in (duck_array_ops, concat, merge)
    ],
]

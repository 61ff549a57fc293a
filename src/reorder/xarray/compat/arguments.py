"""Finds the arrays in xarray's objects quickly, and in helpers such as GroupBy, for fault.indexers."""

from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

from xarray.computation.rolling import Coarsen, Rolling
from xarray.computation.rolling_exp import RollingExp
from xarray.computation.weighted import Weighted
from xarray.core.groupby import DataArrayGroupByBase, DatasetGroupByBase, GroupBy
from xarray.core.resample import DatasetResample

from reorder.array.core.array import Array
from reorder.driver.call_site import find_user_call
from reorder.driver.frontend.arguments import PassedArray, list_passed_arrays
from reorder.driver.frontend.faults import describe_region, get_fault, leave_ended_groups
from reorder.driver.frontend.group_scopes import GroupScope, IndexedObject, active_group_scopes
from reorder.xarray import objects
from reorder.xarray.compat.patching import Original, Patch


@list_passed_arrays.register(GroupBy)
def _list_grouped_arrays(grouped: Any) -> Iterable[PassedArray]:
    return list_passed_arrays(getattr(grouped, "_original_obj", None))


@list_passed_arrays.register(Coarsen)
@list_passed_arrays.register(Rolling)
@list_passed_arrays.register(RollingExp)
@list_passed_arrays.register(Weighted)
def _list_wrapped_arrays(helper: Any) -> Iterable[PassedArray]:
    return list_passed_arrays(getattr(helper, "obj", None))


def is_distributed_variable(original: Original, variable: Any) -> bool:
    """The public attribute chunks lists every tile, after a protocol check of 40 microseconds."""
    return isinstance(variable._data, Array)


def _describe_object(data: Any) -> IndexedObject:
    return IndexedObject(dict(data.sizes), [item.expression for item in list_passed_arrays(data)])


def map_groups(
    original: Original, grouped: Any, /, func: Callable[..., Any], *args: Any, **options: Any
) -> Any:
    """Call func in a GroupScope. A stacked dimension is not one of the object, so its indexers raise."""
    data, dimension = grouped._original_obj, grouped._group_dim
    if dimension not in data.dims or not objects.is_distributed(data):
        return original(grouped, func, *args, **options)
    whole, caller_id = _describe_object(data), id(find_user_call()[0])
    group_indices = filter(None, grouped.encoded.group_indices)

    def call_in_scope(group: Any, /, *args: Any, **options: Any) -> Any:
        scope = GroupScope(whole, _describe_object(group), dimension, next(group_indices), caller_id)
        token = active_group_scopes.set((scope, *active_group_scopes.get()))
        try:
            return func(group, *args, **options)
        except Exception as error:
            scope.is_active = False
            _translate_fault(error)
            raise
        finally:
            scope.is_active = False
            active_group_scopes.reset(token)

    return original(grouped, call_in_scope, *args, **options)


def _translate_fault(error: Exception) -> None:
    with suppress(ValueError):  # No task has raised error.
        group_region = describe_region(fault := get_fault(error))
        leave_ended_groups(fault)
        if (region := describe_region(fault)) != group_region:
            vars(error).setdefault("__notes__", []).append(
                f"In the object that was grouped, that is {region}"
            )


PATCHES = [
    Patch(objects, "is_distributed_variable", is_distributed_variable),
    *[
        Patch(owner, "map", map_groups)
        for owner in (DataArrayGroupByBase, DatasetGroupByBase, DatasetResample)
    ],
]
PRIVATE_ATTRIBUTES = [
    "xarray:Variable._data",
    *[f"xarray.core.groupby:GroupBy.{name}" for name in ("_group_dim", "_original_obj", "encoded")],
]

"""Runs the reductions of a dataset's variables concurrently. Each would wait for its read."""

from collections.abc import Callable, Mapping
from functools import reduce
from typing import Any

import numpy as np
import xarray as xr
from xarray.core import duck_array_ops

from reorder.array.core.array import Array
from reorder.array.core.dispatch import compute_dask_operands
from reorder.array.core.lowering import create_snapshot
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.writing import check_writeable
from reorder.driver.frontend.deferred import DeferredBlock
from reorder.primitives.expressions import get_nbytes, has_source
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.foreign_operands import is_foreign_array

_REDUCTIONS = [
    getattr(duck_array_ops, name)
    for name in ("array_all", "array_any", "count", "max", "mean", "min", "std", "sum", "var")
]


def reduce_dataset(
    original: Original, dataset: Any, func: Callable[..., Any], *args: Any, **options: Any
) -> Any:
    """No user code runs between the launches, so the error of the first is still raised by this call."""
    arrays = [
        variable._data
        for variable in dataset.variables.values()
        if type(variable._data) is Array and has_source(variable._data.get_expression())
    ]
    sessions = list({array.session for array in arrays})
    is_precise = len(sessions) == 1 and sessions[0].mode == "precise"
    # The handler of np.seterrcall is called only for a launch that waits.
    if len(arrays) < 2 or not is_precise or func not in _REDUCTIONS or np.geterrcall() is not None:
        return original(dataset, func, *args, **options)
    (session,) = sessions
    # With the lock and an empty window, an error or a cancellation can undo only the launches of this call.
    with session.lock:
        session.wait_until_observable()
        try:
            with DeferredBlock(lambda: session.leave_deferred_block):
                return original(dataset, func, *args, **options)
        except KeyboardInterrupt:
            session.cancel()
            raise


def assign_selection(original: Original, dataset: Any, key: Any, value: Any) -> None:
    """Assign to copies of the Arrays, and write all of them in one launch, so an error changes none."""
    arrays = (
        {name: item.variable._data for name, item in dataset.items() if type(item.variable._data) is Array}
        if isinstance(key, Mapping)
        else {}
    )
    sessions = {array.session for array in arrays.values()}
    if len(sessions) != 1 or len(dataset) < 2:
        original(dataset, key, value)
        return
    key = compute_dask_operands(dict(key))
    if not _can_store_copies(list(arrays.values())):
        _check_sources(arrays, dataset._setitem_check(key, value))
        original(dataset, key, value)
        return
    values = dataset._setitem_check(key, value)
    for name, array in arrays.items():
        check_writeable(array)
        if is_foreign_array(values[name].variable._data):
            values[name].load()  # Its threads may need the lock.
    with (session := sessions.pop()).get_lock():
        bases = {array.register: Array.from_register(array.register) for array in arrays.values()}
        copies = {register: create_snapshot(base) for register, base in bases.items()}
        for name, array in arrays.items():
            view = reduce(Array.make_view, array.views, copies[array.register])
            dataset[name].copy(deep=False, data=view)[key] = values[name]
        for name in dataset.keys() - arrays.keys():
            dataset[name][key] = values[name]
        with session.begin_launch("setitem") as launch:
            for register, copy in copies.items():
                launch.assign(register, copy.get_expression(), is_write=True)


def _check_sources(targets: Mapping[Any, Array], values: Mapping[Any, Any]) -> None:
    """Evaluate the lazy values that the assignments will store, so that an error precedes the first write."""
    for name, target in targets.items():
        value = values[name].variable._data
        if (
            type(value) is Array
            and has_source(value.get_expression())
            and not has_source(target.get_expression())
        ):
            int(np.count_nonzero(value == value))


def _can_store_copies(arrays: list[Array]) -> bool:
    nbytes = 0
    for value in {array.register.get_value() for array in arrays}:
        patch_bytes = sum(version.nbytes for version in set(value.versions))
        nbytes += patch_bytes if has_source(value.expression) else get_nbytes(value.expression)
    with (session := arrays[0].session).get_lock():
        return MaterializationPolicy(session).can_store(nbytes)


def wait_before_rebinding(original: Original, *args: Any, **options: Any) -> Any:
    """An in-place operator replaces the variables of a Dataset by the result, which no rollback can undo."""
    result = original(*args, **options)
    if options.get("inplace"):
        for session in {
            item._data.session for item in result.variables.values() if type(item._data) is Array
        }:
            with session.get_lock():
                session.wait_until_observable()
    return result


PATCHES = [
    Patch(xr.Dataset, "reduce", reduce_dataset),
    Patch(xr.Dataset, "__setitem__", assign_selection),
    Patch(xr.Dataset, "_calculate_binary_op", wait_before_rebinding),
]
PRIVATE_ATTRIBUTES = ["xarray:Dataset._setitem_check", "xarray:Variable._data"]

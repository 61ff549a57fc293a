"""Runs the reductions of a dataset's variables concurrently. Each would wait for its read."""

from collections.abc import Callable, Mapping
from contextlib import nullcontext
from functools import reduce
from typing import Any

import numpy as np
import xarray as xr
from xarray.core import duck_array_ops

from reorder.array.core.array import Array
from reorder.array.core.dispatch import compute_dask_operands
from reorder.array.core.lowering import create_snapshot
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.writing import check_writeable, merge_patches, prefer_patches
from reorder.driver.frontend.deferred import DeferredBlock
from reorder.driver.launch import Register
from reorder.errors import ClusterMemoryError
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
    """Assign to copies of the Arrays, and write all of them in one launch, so an error changes none.

    If a second version of the stored variables does not fit, the copies get patches. Those are merged into
    the blocks after the assignment, one variable at a time.
    """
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
    values = dataset._setitem_check(key, value)
    for name, array in arrays.items():
        check_writeable(array)
        if is_foreign_array(values[name].variable._data):
            values[name].load()  # Its threads may need the lock.
    with (session := sessions.pop()).get_lock():
        bases = {array.register: Array.from_register(array.register) for array in arrays.values()}
        copies = {register: create_snapshot(base) for register, base in bases.items()}
        patched = set() if _can_store_copies(list(arrays.values())) else set(filter(_is_stored, bases))
        try:
            for name, array in arrays.items():
                view = reduce(Array.make_view, array.views, copies[array.register])
                with prefer_patches() if array.register in patched else nullcontext():
                    dataset[name].copy(deep=False, data=view)[key] = values[name]
        except ClusterMemoryError as error:
            error.add_note(
                "No variable was changed. ds[indexer] = value needs capacity for the assigned values of all "
                "variables at once; ds[name][indexer] = value[name] assigns one variable at a time."
            )
            raise
        for name in dataset.keys() - arrays.keys():
            dataset[name][key] = values[name]
        with session.begin_launch("setitem") as launch:
            for register in copies:
                launch.assign(register, copies[register].get_expression(), is_write=True)
        del copies, view  # They would keep the replaced blocks alive.
        for register in filter(patched.__contains__, bases):
            merge_patches(bases[register])


def _is_stored(register: Register) -> bool:
    return not has_source(register.get_value().expression)


def _can_store_copies(arrays: list[Array]) -> bool:
    expressions = [register.get_value().expression for register in {array.register for array in arrays}]
    nbytes = sum(get_nbytes(expression) for expression in expressions if not has_source(expression))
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

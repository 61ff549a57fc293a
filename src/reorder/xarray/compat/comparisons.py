"""Raises a task's TypeError or AttributeError from equals and its relatives, which would return False."""

from collections.abc import Callable
from contextvars import ContextVar
from functools import partial
from typing import Any

import xarray as xr
from xarray.core.duck_array_ops import array_equiv

from reorder.driver.frontend.faults import get_attached_fault
from reorder.xarray.compat.patching import Original, Patch

_task_errors: ContextVar[list[Exception] | None] = ContextVar("reorder_task_errors", default=None)
"""Of the outermost running comparison. Each level of xarray's comparisons catches those of the next."""


def raise_task_error(original: Original, *args: Any, **options: Any) -> Any:
    errors = _task_errors.get()
    errors = [] if errors is None else errors
    token = _task_errors.set(errors)
    try:
        result = original(*args, **options)
    finally:
        _task_errors.reset(token)
    if errors:
        raise errors[0]
    return result


def compare_variables(original: Original, variable: Any, other: Any, equiv: Any = array_equiv) -> Any:
    return raise_task_error(original, variable, other, partial(_record_task_error, equiv))


def _record_task_error(compare: Callable[[Any, Any], Any], first: Any, second: Any) -> Any:
    try:
        return compare(first, second)
    except (AttributeError, TypeError) as error:
        if get_attached_fault(error) is not None and (errors := _task_errors.get()) is not None:
            errors.append(error)
        raise


PATCHES = [
    Patch(owner, name, compare_variables if (owner, name) == (xr.Variable, "equals") else raise_task_error)
    for owner in (xr.Variable, xr.DataArray, xr.Dataset)
    for name in ("equals", "identical", "broadcast_equals")
]

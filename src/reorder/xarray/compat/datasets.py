"""Runs the reductions of a dataset's variables concurrently. Each would wait for its read."""

from collections.abc import Callable
from typing import Any

import numpy as np
import xarray as xr
from xarray.core import duck_array_ops

from reorder.array.core.array import Array
from reorder.driver.frontend.deferred import DeferredBlock
from reorder.primitives.expressions import has_source
from reorder.xarray.compat.patching import Original, Patch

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


PATCHES = [Patch(xr.Dataset, "reduce", reduce_dataset)]
PRIVATE_ATTRIBUTES = ["xarray:Variable._data"]

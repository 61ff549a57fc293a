"""Makes dask.compute and dask.persist act on Arrays. Dask would return them unchanged, as plain objects."""

from collections.abc import Callable
from functools import partial
from operator import methodcaller
from typing import Any

import dask
import dask.base
import xarray as xr
from dask.delayed import delayed

from reorder.array.core.array import Array
from reorder.xarray.compat.patching import Original, Patch, patch_importers
from reorder.xarray.objects import is_distributed
from reorder.xarray.storing import PendingWrite


def evaluate_collections(method_name: str, original: Original, *args: Any, **options: Any) -> Any:
    evaluate = methodcaller(method_name)
    traverses = options.get("traverse", True)
    return original(*[_map_distributed(evaluate, item, traverses) for item in args], **options)


def _map_distributed(function: Callable[[Any], Any], value: Any, traverses: bool) -> Any:
    if isinstance(value, xr.Variable) and is_distributed(value):
        return value.copy(deep=False, data=function(value.data))
    if type(value) is Array or is_distributed(value):
        return function(value)
    if traverses and type(value) in (list, tuple):
        return type(value)([_map_distributed(function, item, True) for item in value])
    if traverses and type(value) is dict:
        return {key: _map_distributed(function, item, True) for key, item in value.items()}
    return perform_pending_write(value)


def perform_pending_write(value: Any) -> Any:
    """Perform the result of compute=False in the client, and return a finished collection in its place."""
    if not isinstance(value, PendingWrite):
        return value
    value.compute()
    return delayed(None)


_REPLACEMENTS = {name: partial(evaluate_collections, name) for name in ("compute", "persist")}


def list_patches() -> list[Patch]:
    return patch_importers(
        [Patch(module, *item) for module in (dask, dask.base) for item in _REPLACEMENTS.items()]
    )

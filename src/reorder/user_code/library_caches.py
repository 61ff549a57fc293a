"""Describes the objects of common libraries without the caches and counters that a read changes."""

from typing import Any

import numpy as np

from reorder.user_code.user_modules import get_package_name

_CACHE_PREFIXES = {"pandas": ("_cache",), "scipy": ("_has_",), "xarray": ("_cache",)}
"""By package, the prefixes of the names of such attributes."""
_CALLBACK_ID_STEP = 1 << 32


def is_callback_registry(value: object) -> bool:
    value_type = type(value)
    return (
        value_type.__name__ == "CallbackRegistry"
        and get_package_name(str(value_type.__module__)) == "matplotlib"
    )


def round_callback_counter(reduction: Any) -> Any:
    """Return the reduction of a CallbackRegistry with its next id rounded up, so that its pickle repeats."""
    state = reduction[2]
    if type(state) is not dict or type(next_id := state.get("_cid_gen")) is not int:
        return reduction
    rounded_id = (next_id // _CALLBACK_ID_STEP + 1) * _CALLBACK_ID_STEP
    return *reduction[:2], state | {"_cid_gen": rounded_id}, *reduction[3:]


def reduce_without_caches(value: Any) -> Any:
    """Return NotImplemented for any other object. The result serves a digest, and cannot be loaded."""
    package_name = get_package_name(str(type(value).__module__))
    if issubclass(type(value), np.ma.MaskedArray) and value is not np.ma.masked:
        return int, (), (value.data, value.mask, value.view().fill_value)
    if is_callback_registry(value):
        return int, ()  # Pickling advances its counter.
    if package_name == "zarr" and str(type(value).__module__).startswith("zarr.codecs."):
        return int, (), value.to_dict() if hasattr(value, "to_dict") else vars(value)
    if package_name == "sklearn" and hasattr(type(value), "get_tree_stats"):
        return int, (), value.get_arrays()
    if package_name not in _CACHE_PREFIXES or isinstance(reduction := value.__reduce_ex__(5), str):
        return NotImplemented
    states = [_remove_caches(state, _CACHE_PREFIXES[package_name]) for state in reduction[2:3]]
    return *reduction[:2], *states, *reduction[3:]


def _remove_caches(state: Any, prefixes: tuple[str, ...]) -> Any:
    if type(state) is tuple:  # Cython appends the attributes only if there are any.
        items = (_remove_caches(item, prefixes) for item in state)
        return tuple(item for item in items if type(item) is not dict or item)
    if type(state) is dict:
        return {name: item for name, item in state.items() if not str(name).startswith(prefixes)}
    return state

"""Keeps the identity of the user's `sentinel` objects, and of markers such as MISSING = object()."""

import builtins
import sys
from contextlib import suppress
from contextvars import ContextVar
from functools import reduce
from importlib import import_module
from typing import Any

from reorder.user_code.task_scope import get_task_scope
from reorder.user_code.user_modules import is_user_code, is_user_module

_SENTINEL_TYPE: Any = getattr(builtins, "sentinel", None)
"""None before Python 3.15."""

_copies: dict[tuple[str, str, str], Any] = {}
"""By module, name and repr. A process has one of each, so that all pickles agree on identity."""
sent_markers = ContextVar[dict[Any, Any] | None]("sent_markers", default=None)
"""In the client, during a map: the index of each marker that it has sent, and the marker of each index."""


def _find_global(module: object, name: str) -> Any:
    return reduce(lambda owner, key: getattr(owner, key, None), name.split("."), module)


def load_sentinel(module_name: str, name: str, text: str) -> Any:
    """Stored array descriptions can name this function."""
    with suppress(ImportError):
        if type(value := _find_global(import_module(module_name), name)) is _SENTINEL_TYPE:
            return value
    value = _SENTINEL_TYPE(name, repr=text)
    value.__module__ = module_name
    return _copies.setdefault((module_name, name, text), value)


def reduce_sentinel(value: Any) -> Any:
    """Return NotImplemented unless value is a sentinel that its name identifies in the user's code."""
    if type(value) is not _SENTINEL_TYPE:
        return NotImplemented
    module_name, name, _ = key = value.__module__, value.__name__, repr(value)
    is_user_global = (module_name == "__main__" or is_user_module(module_name)) and value is _find_global(
        sys.modules[module_name], name
    )
    return (load_sentinel, key) if is_user_global or value is _copies.get(key) else NotImplemented


def is_marker(value: object) -> bool:
    """Return whether value has nothing but its identity."""
    names = ("__new__", "__eq__", "__hash__", "__reduce__", "__reduce_ex__", "__getstate__")
    return type(value) is object or (
        all(getattr(type(value), name) is getattr(object, name) for name in names)
        and is_user_code(type(value))
        and value.__getstate__() is None
    )


def reduce_marker(marker: object, markers: dict[Any, Any]) -> tuple[Any, ...]:
    markers[index := markers.setdefault(marker, len(markers))] = marker
    return create_marker, (type(marker), index)


def create_marker(marker_type: type, index: int) -> object:
    marker: object = object.__new__(marker_type)
    if scope := get_task_scope():
        scope.marker_indices[marker] = index
    return marker


def get_sent_marker(index: int) -> object:
    return (sent_markers.get() or {})[index]

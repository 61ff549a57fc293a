"""Finds the changes that a delayed call makes to its arguments and to the variables of the user's code."""

import sys
from array import array
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from operator import is_
from pathlib import PurePath
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr
from dask._task_spec import DataNode, GraphNode, Task, TaskRef
from xarray.core.indexing import (
    CopyOnWriteArray,
    ExplicitlyIndexed,
    MemoryCachedArray,
    NumpyIndexingAdapter,
    PandasIndexingAdapter,
)

from reorder.user_code.code_facts import analyze_code, read_cells
from reorder.user_code.object_graph import SCALAR_TYPES, get_slots, is_generator
from reorder.user_code.user_modules import is_installed_module
from reorder.user_code.value_identity import compute_value_digest

_DIGESTED_TYPES = (np.ndarray, bytearray, array, pd.DataFrame, pd.Series)
_IGNORED_TYPES = (PurePath, np.generic, GraphNode, TaskRef, type, ModuleType)
_SHARED_TYPES = (*_IGNORED_TYPES, FunctionType)
"""Code and immutable values, which a result can hold without being an alias."""
_UNBOUND = object()


class MutationCheck:
    """A snapshot of the objects that are reachable from roots.

    With includes_library_objects, it also compares the pickles of other libraries' objects. Filling an
    internal cache changes those too.
    """

    def __init__(self, roots: Iterable[tuple[str, Any]], includes_library_objects: bool) -> None:
        self._members: list[tuple[str, Callable[[], list[Any]], list[Any]]] = []
        self._digests: list[tuple[str, Any, str]] = []
        self._lazy_variables: list[tuple[str, xr.Variable, Any]] = []
        visited: dict[int, Any] = {}
        self._objects = visited
        pending = list(roots)
        while pending:
            label, value = pending.pop()
            if type(value) in SCALAR_TYPES or id(value) in visited:
                continue
            visited[id(value)] = value
            if isinstance(value, xr.Variable) and _is_lazy(value._data):
                self._lazy_variables.append((label, value, _unwrap_data(value)))
            if type(value) is FunctionType:
                readers = _iterate_variable_readers(value)
            elif reader := _get_member_reader(value):
                readers = iter([(label, reader)])
            else:
                if isinstance(value, _DIGESTED_TYPES) or (
                    includes_library_objects
                    and not (isinstance(value, _IGNORED_TYPES) or is_generator(value))
                ):
                    self._digests.append((label, value, _compute_digest(value)))
                continue
            for label, reader in readers:
                self._members.append((label, reader, members := reader()))
                pending += [(label, item) for item in members if type(item) not in SCALAR_TYPES]

    def find_aliases(self, result: Any) -> list[Any]:
        """Return the parts of result that are objects of the snapshot, or views of them."""
        buffer_ids = {id(_get_owner(item)) for item in self._objects.values()}
        visited: dict[int, Any] = {}
        pending, aliases = [result], []
        while pending:
            value = pending.pop()
            if type(value) in SCALAR_TYPES or isinstance(value, _SHARED_TYPES) or id(value) in visited:
                continue
            visited[id(value)] = value
            if id(_get_owner(value)) in buffer_ids and not isinstance(value, tuple):
                aliases.append(value)
            elif reader := _get_member_reader(value):
                pending += reader()
        return aliases

    def find_change(self) -> str | None:
        """Return the label of an object that differs from the snapshot."""
        for label, reader, members in self._members:
            if len(current := reader()) != len(members) or not all(map(is_, current, members)):
                return label
        for label, variable, lazy_array in self._lazy_variables:  # Loading a variable is no change.
            if (values := _unwrap_data(variable)) is not lazy_array and _has_other_values(values, lazy_array):
                return label
        return next((label for label, item, digest in self._digests if _compute_digest(item) != digest), None)


def _unwrap_data(variable: xr.Variable) -> Any:
    """Return the ndarray of a variable that is loaded or cached, or else its lazy array or its index."""
    data: Any = variable._data
    while type(data) in (CopyOnWriteArray, MemoryCachedArray, NumpyIndexingAdapter):
        data = data.array
    return data


def _has_other_values(values: Any, lazy_array: Any) -> bool:
    try:
        return _compute_digest(np.asarray(values)) != _compute_digest(np.asarray(lazy_array))
    except FileNotFoundError:  # The call has removed the file, so a read of the client's variable raises too.
        return False


def _is_lazy(data: Any) -> bool:
    return isinstance(data, ExplicitlyIndexed) and not isinstance(data, PandasIndexingAdapter)


def _get_owner(value: Any) -> Any:
    """Return the object whose memory an ndarray views, or else value."""
    while isinstance(value, np.ndarray) and value.base is not None:
        value = value.base
    return value


def _compute_digest(value: Any) -> str:
    if isinstance(value, pd.Series):
        return _compute_digest(value.to_frame())
    if isinstance(value, pd.DataFrame):  # A read can consolidate its blocks, which changes its pickle.
        arrays = value.index, value.columns, *(column for _, column in value.items())
        return "".join(compute_value_digest(item.to_numpy()) for item in arrays)
    return compute_value_digest(value)


def _iterate_variable_readers(function: FunctionType) -> Iterator[tuple[str, Callable[[], list[Any]]]]:
    def read_state() -> list[Any]:
        defaults = *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()
        return [*read_cells(function).values(), *defaults, *vars(function).values()]

    if is_installed_module(function.__globals__.get("__name__")):
        yield function.__name__, lambda: [vars(function).get("__wrapped__")]
        return
    yield f"a closure variable, default or attribute of {function.__name__}", read_state
    for name in analyze_code(function.__code__, function.__code__.co_filename).global_names:
        yield f"the global {name!r}", partial(_read_global, function.__globals__, name)


def _read_global(namespace: dict[str, Any], name: str) -> list[Any]:
    return [namespace.get(name, _UNBOUND)]


def _get_member_reader(value: Any) -> Callable[[], list[Any]] | None:
    """Return a function that lists the objects to which value refers, or None if value is opaque."""
    if isinstance(value, dict):
        return lambda: [*dict.keys(value), *dict.values(value)]
    if isinstance(value, list | tuple | set | deque):
        return lambda: list(value)
    if isinstance(value, Task):
        return lambda: [value.func, value.args, value.kwargs]
    if isinstance(value, DataNode):
        return lambda: [value.value]
    if isinstance(value, partial):
        return lambda: [value.func, value.args, value.keywords]
    if isinstance(value, MethodType | BuiltinFunctionType):
        return lambda: [value.__self__, getattr(value, "__func__", None)]
    if isinstance(value, staticmethod | classmethod):
        return lambda: [value.__func__]
    if isinstance(value, xr.Dataset):
        return lambda: [*value.variables, *value.variables.values(), value.attrs]
    if isinstance(value, xr.DataArray):
        return lambda: [value.name, value.variable, *value.coords, *value.coords.variables.values()]
    if isinstance(value, xr.Variable):
        is_loaded = isinstance(value._data, np.ndarray)
        # Loading replaces a cached array by a view of it, which is no change.
        cached = data if isinstance(data := _unwrap_data(value), np.ndarray) else None
        return lambda: [value.attrs, value._data if is_loaded else cached]
    owner = value if isinstance(value, type | ModuleType) else type(value)
    module_name = owner.__name__ if isinstance(owner, ModuleType) else owner.__module__
    is_user_object = not is_installed_module(module_name) and module_name not in sys.builtin_module_names
    if type(value) is SimpleNamespace or (is_user_object and not isinstance(value, _DIGESTED_TYPES)):
        return partial(_list_attributes, value)
    return None


def _list_attributes(value: Any) -> list[Any]:
    # The interpreter adds names such as __slotnames__ and __warningregistry__.
    members = [
        item
        for name, item in getattr(value, "__dict__", {}).items()
        if not str(name).startswith("__") or type(item) is FunctionType
    ]
    if isinstance(value, type):
        return [*members, *value.__bases__]
    for slot in get_slots(type(value)) or ():
        with suppress(AttributeError):
            members.append(slot.__get__(value))
    return [*members, type(value)]

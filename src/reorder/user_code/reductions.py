"""Pickle reductions for the objects that cloudpickle rejects, or whose copy would silently lose state.

Stored array descriptions can name the public functions and classes of this module.
"""

import dataclasses
import gc
import io
import pickle
import sys
import tempfile
import types
import typing
from collections import defaultdict
from collections.abc import Callable
from functools import cached_property, partial, singledispatch
from importlib import import_module
from itertools import pairwise
from operator import methodcaller
from types import FunctionType
from typing import Any, NoReturn

import numpy as np
from cloudpickle.cloudpickle import _file_reduce
from msgspec import Struct
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from reorder.user_code.builtin_subclasses import (
    check_struct,
    reduce_builtin_subclass,
    reduce_without_constructor,
)
from reorder.user_code.code_facts import analyze_code
from reorder.user_code.code_loading import PYTHON_VERSION, create_cell, select_last
from reorder.user_code.named_callables import find_ufunc_module
from reorder.user_code.sentinels import reduce_sentinel
from reorder.user_code.user_modules import get_imported_module, is_installed_module, is_user_code

MAX_UNUSED_BASE_BYTES = 1 << 20
_DISPATCHER: Any = singledispatch(print)
_TYPE_ALIAS_TYPE: Any = getattr(typing, "TypeAliasType", None)
"""None before Python 3.12."""
_LAZY_IMPORT_TYPE: Any = getattr(types, "LazyImportType", None)
"""None before Python 3.15."""


class PickledCall:
    """Pickles as a call of function."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self._reduction = (function, arguments)

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduction


def list_function_arguments(
    function: FunctionType, owner: object, cells: dict[int, PickledCall]
) -> tuple[Any, ...]:
    """Return the arguments of create_function. cells has the cells of one pickle, by id."""
    closure = [cells.setdefault(id(cell), PickledCall(create_cell)) for cell in function.__closure__ or ()]
    return (
        analyze_code(function.__code__, function.__code__.co_filename).data,
        owner,
        tuple(closure),
        PYTHON_VERSION,
    )


def get_module_attributes(namespace: dict[str, Any]) -> dict[str, Any]:
    attributes: dict[str, Any] = {
        name: namespace[name] for name in ("__name__", "__package__", "__file__") if name in namespace
    }
    if "__path__" in namespace:
        attributes["__path__"] = list(namespace["__path__"])
    return attributes


class ReadOnlyTextFile(io.StringIO):
    """The copy of a text file that the client has opened for reading and writing."""

    def __init__(self, name: str, text: str, position: int) -> None:
        super().__init__(text)
        self.name = name
        self.seek(position)

    def write(self, *arguments: Any) -> NoReturn:
        raise io.UnsupportedOperation(
            f"the function has captured a copy of the open file {self.name!r}, so a write would be lost. "
            "Open the file inside the function"
        )

    truncate = write

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.name, self.getvalue(), self.tell())


def make_read_only(values: NDArray[Any]) -> NDArray[Any]:
    values.flags.writeable = False
    return values


def _is_file_mapping(values: Any) -> bool:
    """Return whether a write to values reaches the file of an np.memmap."""
    while hasattr(values.base, "base"):  # as_strided puts another object between two arrays.
        values = values.base
    return isinstance(values, np.memmap) and values.mode in ("r+", "w+")


def reject_file_handle(value: Any, role: str) -> None:
    """Raise for an argument or a result whose copy would be detached from its file."""
    if issubclass(type(value), np.ndarray) and value.flags.writeable and _is_file_mapping(value):
        name, advice = "a writable np.memmap", 'Use its path, mode="r" or a copy by np.array'
    elif type(value) is io.TextIOWrapper and value is not sys.stdout and value is not sys.stderr:
        name, advice = f"the open file {getattr(value, 'name', None)!r}", "Use its path or its text"
    elif issubclass(type(value), tempfile.TemporaryDirectory):
        name, advice = repr(value), "Pass its name, or return the path from tempfile.mkdtemp"
    else:
        return
    raise pickle.PicklingError(f"{role} holds {name}, which cannot move to another process. {advice}")


def reduce_writable_file(value: Any) -> Any:
    """Return the reduction to a read-only copy if a write to value reaches a file, or NotImplemented."""
    if issubclass(type(value), np.ndarray) and _is_file_mapping(value):
        return make_read_only, (value.copy("K"),)
    if type(value) is io.TextIOWrapper and "+" in getattr(value, "mode", ""):
        (copy,) = _file_reduce(value)[1]
        return ReadOnlyTextFile, (copy.name, copy.getvalue(), copy.tell())
    return NotImplemented


def _reduce_lazy_import(value: Any) -> tuple[Any, ...]:
    try:
        return select_last, (value.resolve(),)
    except ModuleNotFoundError as error:
        if not error.name:
            raise
        return create_failing_import, (error.name,)


def create_failing_import(module_name: str) -> Any:
    """Return a lazy import whose use raises ImportError, even if this host has the module."""
    namespace: dict[str, Any] = {}
    exec(f"lazy from {module_name} import absent_in_the_client", namespace)
    return namespace["absent_in_the_client"]


def reduce_standard_object(value: Any) -> Any:
    """Return NotImplemented for a value that needs no special reduction."""
    if type(value) is _LAZY_IMPORT_TYPE:
        return _reduce_lazy_import(value)
    if (type(value).__module__, type(value).__name__) == ("numba.core.serialize", "_CustomPickled"):
        return type(value), (value.ctor, value.states)  # Numba's own pickler would name the user's modules.
    if (type(value).__module__, type(value).__name__) == ("annotationlib", "ForwardRef"):
        return type(value), (value.__forward_arg__,)  # It also holds the globals of its module.
    if (xarray := get_imported_module("xarray")) and issubclass(
        type(value), xarray.Variable | xarray.Dataset
    ):
        # The first read creates these dictionaries, which would count as a change of state.
        _ = value.attrs, value.encoding
    if type(value) is np.vectorize:  # A call fills the cache _ufunc.
        return object.__new__, (np.vectorize,), vars(value) | {"_ufunc": {}}
    if type(value) is np.ufunc and value.__name__.endswith(" (vectorized)"):
        function = next(filter(callable, gc.get_referents(value)))
        options = {} if value.identity is None else {"identity": value.identity}
        return partial(np.frompyfunc, **options), (function, value.nin, value.nout)
    if (ctypes := get_imported_module("ctypes")) and issubclass(type(value), ctypes.CDLL):
        raise TypeError("cannot pickle a ctypes.CDLL, whose handle is valid only in this process")
    if value is dataclasses.MISSING:
        return getattr, (dataclasses, "MISSING")
    if type(value) is cached_property:
        return cached_property, (value.func,), {"attrname": value.attrname}
    if type(value) is _TYPE_ALIAS_TYPE and not is_installed_module(value.__module__):
        alias_type: Any = type(value)
        return partial(alias_type, type_params=value.__type_params__), (value.__name__, value.__value__)
    if (reduction := reduce_writable_file(value)) is not NotImplemented:
        return reduction
    return reduce_extended_instance(value)


def load_ufunc(module_name: str, name: str) -> Any:
    return getattr(import_module(module_name), name)


def reduce_extended_instance(value: Any) -> Any:
    """Return NotImplemented unless the default reduction would lose attributes, contents or identity."""
    is_foreign_ufunc = type(value) is np.ufunc and vars(np).get(value.__name__) is not value
    if is_foreign_ufunc and (module_name := find_ufunc_module(value)):
        return load_ufunc, (module_name, value.__name__)
    if (reduction := reduce_sentinel(value)) is not NotImplemented:
        return reduction
    if issubclass(type(value), Struct) and is_user_code(type(value)):
        check_struct(value)
    if attributes := _find_omitted_attributes(value):
        constructor, arguments, state = value.__reduce_ex__(2)[:3]
        return constructor, arguments, (state, attributes), None, None, set_state_and_attributes
    if issubclass(type(value), np.ndarray) and _is_swapped_by_pickle(value):
        return methodcaller("astype", value.dtype), (value.astype(value.dtype.newbyteorder()),)
    reduction = reduce_builtin_subclass(value)
    return reduce_without_constructor(value) if reduction is NotImplemented else reduction


def _is_swapped_by_pickle(values: NDArray[Any]) -> bool:
    """NumPy restores the native byte order, except for a contiguous buffer."""
    is_buffer = type(values) is np.ndarray and values.flags.forc and values.dtype.kind not in "mM"
    return not (values.dtype.isnative or values.dtype.names or is_buffer)


def _find_omitted_attributes(value: Any) -> dict[str, Any]:
    """Return the attributes of an array or a table that its own pickle lacks."""
    value_type: Any = type(value)
    if issubclass(value_type, np.ndarray):
        attributes: dict[str, Any] = getattr(value, "__dict__", {})
        if attributes and value_type.__setstate__ is np.ndarray.__setstate__ and is_user_code(value_type):
            return attributes if value_type.__reduce__ is np.ndarray.__reduce__ else {}
        return {"_hardmask": True} if attributes.get("_hardmask") else {}
    if (
        str(value_type.__module__).startswith("pandas")
        and (module := get_imported_module("pandas.core.generic"))
        and issubclass(value_type, module.NDFrame)
    ):
        return {
            name: item
            for name, item in vars(value).items()
            if name[0] != "_" and not hasattr(value_type, name)
        }
    return {}


def set_state_and_attributes(value: Any, state: tuple[Any, dict[str, Any]]) -> None:
    value.__setstate__(state[0])
    vars(value).update(state[1])


def find_shared_bases(arrays: list[NDArray[Any]]) -> set[int]:
    """Return the ids of the arrays whose memory several of arrays share, unless most of it is unused."""
    groups = defaultdict[int, list[NDArray[Any]]](list)
    for values in arrays:
        groups[id(values.base if type(values.base) is np.ndarray else values)].append(values)
    base_ids = set()
    for base_id, group in groups.items():
        base: Any = group[0] if id(group[0]) == base_id else group[0].base
        if len(group) > 1 and base.flags.forc and not base.dtype.hasobject:
            bounds = sorted(map(byte_bounds, group))
            has_overlap = any(start < stop for (_, stop), (start, _) in pairwise(bounds))
            if has_overlap and base.nbytes <= MAX_UNUSED_BASE_BYTES + sum(item.nbytes for item in group):
                base_ids.add(base_id)
    return base_ids


def reduce_view(view: Any) -> tuple[Any, ...]:
    offset = view.ctypes.data - view.base.ctypes.data if view.size else 0
    return create_view, (view.base, view.shape, view.dtype, offset, view.strides)


def create_view(base: NDArray[Any], shape: Any, dtype: Any, offset: int, strides: Any) -> NDArray[Any]:
    return np.ndarray(shape, dtype, base.ravel("K").view(np.uint8), offset, strides)


def reduce_dispatcher(function: FunctionType) -> tuple[Any, ...] | None:
    """Return None unless function is a result of functools.singledispatch."""
    if function.__code__ is not _DISPATCHER.__code__:
        return None
    registry = dict(vars(function)["registry"])
    attributes = {name: item for name, item in vars(function).items() if name not in vars(_DISPATCHER)}
    return (
        singledispatch,
        (vars(function)["__wrapped__"],),
        (registry, attributes),
        None,
        None,
        set_dispatcher_state,
    )


def set_dispatcher_state(dispatcher: Any, state: tuple[dict[type, Any], dict[str, Any]]) -> None:
    register_implementations(dispatcher, state[0])
    vars(dispatcher).update(state[1])


def register_implementations(dispatcher: Any, registry: dict[type, Callable[..., Any]]) -> None:
    for argument_type, function in registry.items():
        dispatcher.register(argument_type, function)

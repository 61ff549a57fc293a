"""Measures the pickle of a value, and describes the handles that have none, such as open files."""

import io
import linecache
import math
import os
import pickle
import re
import sys
import threading
from collections.abc import Container, Iterator
from contextlib import suppress
from contextvars import ContextVar
from traceback import walk_stack
from types import CodeType, GeneratorType, SimpleNamespace
from typing import Any

import cloudpickle
import numpy as np
from xxhash import xxh3_128

from reorder.user_code.captures import check_capturable
from reorder.user_code.object_graph import SCALAR_TYPES
from reorder.user_code.reductions import reduce_standard_object
from reorder.user_code.user_modules import (
    get_filename,
    get_imported_module,
    get_package_name,
    is_installed_path,
    is_user_code,
)
from reorder.user_code.value_identity import identify_value

MAX_LISTED_MEMBERS = 8192
_PATH_ATTRIBUTES = ("filepath", "filename", "name", "_name")
"""An open file or library is compared by its path."""


class TrialPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Counts the bytes of a pickle without keeping or copying them, and skips the user's code."""

    def __init__(self, known_ids: Container[int] = (), max_bytes: float = math.inf) -> None:
        self._known_ids, self._max_bytes = known_ids, max_bytes
        self.byte_count = 0
        self.buffers: list[pickle.PickleBuffer] = []
        super().__init__(self, protocol=5, buffer_callback=self.buffers.append)

    def write(self, data: Any) -> None:
        self.byte_count += memoryview(data).nbytes
        if self.byte_count > self._max_bytes:
            raise OverflowError

    def reducer_override(self, value: Any) -> Any:
        if is_user_code(value) or id(value) in self._known_ids:
            return tuple, ()
        check_capturable(value)
        is_quantity = get_package_name(str(type(value).__module__)) == "pint"  # It would lose its registry.
        if is_quantity or type(value) is object or issubclass(type(value), io.IOBase):
            raise pickle.PicklingError(f"a copy of a {type(value).__name__} would not be equivalent")
        reduction = reduce_standard_object(value)
        return super().reducer_override(value) if reduction is NotImplemented else reduction


def measure_pickle(value: object, known_ids: Container[int] = (), max_bytes: float = math.inf) -> float:
    """Return its length in bytes. It is infinite if value holds a handle, and may be so above max_bytes."""
    try:
        (pickler := TrialPickler(known_ids, max_bytes)).dump(value)
    except Exception:
        return float("inf")
    return pickler.byte_count + sum(item.raw().nbytes for item in pickler.buffers)


def walk_members(root: object) -> Iterator[tuple[tuple[Any, ...], Any]]:
    """Yield root and the nearest objects in its containers and the user's objects, each after its keys."""
    items, visited_ids = [(tuple[Any, ...](), root)], set[int]()
    for path, value in items:
        yield path, value
        members: Any = value if issubclass(type(value), (dict, list, tuple)) else ()
        if type(value) is SimpleNamespace or is_user_code(value if type(value) is type else type(value)):
            members = members or dict(getattr(value, "__dict__", {}))
        if id(value) not in visited_ids and len(items) + len(members) <= MAX_LISTED_MEMBERS:
            visited_ids.add(id(value))
            pairs = list(members.items()) if isinstance(members, dict) else enumerate(members)
            items += [((*path, key), item) for key, item in pairs if type(item) not in SCALAR_TYPES]


def list_xarray_variables(value: Any) -> list[Any]:
    """Return the xarray Variables of a Dataset or DataArray, each after its name."""
    if (xarray := get_imported_module("xarray")) and type(value) in (xarray.Dataset, xarray.DataArray):
        dataset = value if type(value) is xarray.Dataset else value.to_dataset(name=("", value.name))
        return [
            (str(name), item) for name, item in sorted(dataset.variables.items(), key=lambda x: str(x[0]))
        ]
    return []


def list_contents(value: Any) -> list[Any]:
    """Return what the user can have changed inside an object. A library's own fields differ by process."""
    if isinstance(value, ContextVar):
        return [value.get(None)]
    if (variables := list_xarray_variables(value)) and all(item._in_memory for _, item in variables):
        fields = [(name, item.dims, item.attrs, repr(item.encoding), item.values) for name, item in variables]
        return [value.attrs, *fields]
    if type(value) is np.ndarray and value.dtype == object:
        return [value.shape, *value.flat]
    if type(value) is np.ma.MaskedArray:
        return [value.data, np.ma.getmaskarray(value), value.fill_value]
    if isinstance(value, GeneratorType):
        code, frame = value.gi_code, value.gi_frame
        state = [frame.f_lasti, *frame.f_locals.values()] if frame else []
        return [code.co_qualname, *(item for item in code.co_consts if type(item) is not CodeType), *state]
    if (sqlite3 := get_imported_module("sqlite3")) and isinstance(value, sqlite3.Connection):
        with suppress(sqlite3.Error):  # The connection is closed, or its database is empty.
            paths = [row[2] for row in sqlite3.Cursor(value).execute("PRAGMA database_list") if row[2]]
            return list(map(os.fsdecode, paths)) or [value.serialize()]
    for name in () if is_user_code(type(value)) else _PATH_ATTRIBUTES:
        with suppress(Exception):
            path = getattr(value, name)
            if isinstance(path := path() if name == "filepath" else path, str) and os.path.isfile(path):
                return [] if type(value).__module__ == "tempfile" else [os.path.abspath(path)]
    if isinstance(value, threading.local) or is_user_code(type(value)):
        value = getattr(value, "__dict__", {})
    if isinstance(value, dict):
        return [*value, *value.values()]
    return list(value) if isinstance(value, list | tuple) else []


def is_assigned_by_program(module_name: str, name: str) -> bool:
    """Return whether any code of the user, other than the top level of its module, assigns that global."""
    module, modules = sys.modules[module_name], list(filter(is_user_code, list(sys.modules.values())))
    codes = [frame.f_code for frame, _ in walk_stack(None) if not is_installed_path(frame.f_code.co_filename)]
    aliases = {key for item in modules for key, value in list(vars(item).items()) if value is module}
    aliases.update([module_name.rpartition(".")[2]], *[code.co_varnames + code.co_cellvars for code in codes])
    pattern = re.compile(rf"""(\w+)(?:\.{re.escape(name)}\s*=[^=]|,\s*["']{re.escape(name)}["']\s*,)""")
    filenames = {*map(get_filename, modules), *list(linecache.cache), *(code.co_filename for code in codes)}
    texts = {item: "".join(linecache.getlines(item)) for item in filenames if not is_installed_path(item)}
    owners = {owner for text in texts.values() if name in text for owner in pattern.findall(text)}
    own_text = texts.get(get_filename(module), "")
    return bool(
        owners & aliases - {"self"} or re.search(rf"(?m)^\s*global\b.*\b{re.escape(name)}\b", own_text)
    )


def _is_data(value: Any) -> bool:
    if type(value) is np.ndarray or isinstance(value, np.generic):
        return not value.dtype.hasobject
    package_name = get_package_name(str(type(value).__module__))
    return type(value) in (*SCALAR_TYPES, bytearray) or package_name in ("cftime", "datetime")


def is_comparable(value: Any, depth: int = 8) -> bool:
    """Return whether the fingerprint covers all of value, and no read of value changes the fingerprint."""
    parts = list_contents(value)
    is_container = type(value) in (dict, list, tuple, np.ma.MaskedArray) or (
        bool(parts) and (type(value) is np.ndarray or bool(list_xarray_variables(value)))
    )
    return _is_data(value) or (
        is_container and depth > 0 and all(is_comparable(item, depth - 1) for item in parts)
    )


def compute_fingerprint(value: Any, ancestor_ids: tuple[int, ...] = ()) -> bytes:
    """Return a digest that is equal in all processes. Of a library's object, only the array buffers count."""
    hasher = xxh3_128(type(value).__qualname__.encode())
    if _is_data(value):
        hasher.update(identify_value(value).encode())
    elif isinstance(value, set | frozenset):
        hasher.update(b"".join(sorted(map(compute_fingerprint, value))))
    elif parts := list_contents(value):
        for part in () if id(value) in ancestor_ids else parts:
            hasher.update(compute_fingerprint(part, (*ancestor_ids, id(value))))
    else:
        with suppress(Exception):
            (pickler := TrialPickler()).dump(getattr(value, "magnitude", value))
            for buffer in pickler.buffers:
                hasher.update(buffer.raw())
    return hasher.digest()

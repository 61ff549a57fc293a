"""Raises if the iterator of reorder.map's items changes state that the calls use.

All calls get the state after the last item, as with list(items). This comparison only selects between that
result and an error. See journal/decisions/closed-list-items.md.
"""

import dis
import gc
import os
import pickle
import posix
import sys
import time
import warnings
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from enum import Enum
from functools import cached_property, lru_cache
from itertools import pairwise
from pathlib import Path
from types import CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import cloudpickle
import numpy as np
from xxhash import xxh3_128

from reorder.user_code.cached_files import can_have_changed
from reorder.user_code.captures import check_capturable
from reorder.user_code.client_settings import _is_sent
from reorder.user_code.code_facts import analyze_code, get_function_state
from reorder.user_code.code_pickling import LOCK_CONSTRUCTORS
from reorder.user_code.computed_names import looks_up_globals, select_script_globals
from reorder.user_code.library_caches import reduce_without_caches
from reorder.user_code.library_settings import (
    LIBRARIES,
    copy_nested,
    find_changes,
    is_equal,
    read_library_options,
)
from reorder.user_code.named_callables import is_numba_object
from reorder.user_code.object_graph import CACHED_FUNCTION_TYPE, SCALAR_TYPES, is_code, read_variable
from reorder.user_code.package_scope import is_inspected_module
from reorder.user_code.process_state import get_working_directory
from reorder.user_code.random_streams import GENERATOR_TYPES
from reorder.user_code.reductions import reduce_standard_object
from reorder.user_code.user_modules import (
    find_imported_names,
    get_imported_module,
    is_user_code,
    iterate_code,
)

MAX_HASHED_FILE_BYTES = 1 << 20
_IDENTITY_TYPES: tuple[Any, ...] = (
    *(CACHED_FUNCTION_TYPE, Enum, np.ufunc, np.random.Generator, np.random.SeedSequence),
    *GENERATOR_TYPES,
    *LOCK_CONSTRUCTORS,
)
_FUNCTION_ATTRIBUTES = ("__defaults__", "__kwdefaults__", "__dict__")
_OPEN_RASTER_OPTIONS = ("AWS_", "AZURE_", "CHECK_WITH_INVERT_PROJ", "GTIFF_IMPLICIT_JPEG_OVR", "RASTERIO_ENV")
"""The prefixes of those that the with statement of a raster sets, and that each rasterio.open sets again."""
_UNREAD_SPECIAL_NAMES = frozenset(["__init__", "__iter__", "__next__", "__post_init__"])
"""A class that both yields and processes the items keeps its position in attributes that these name."""


def _make_error(description: str) -> pickle.PicklingError:
    return pickle.PicklingError(
        f"the iterator of map's items changes {description}, but all calls would see its last value. Put the "
        "value in the item, or pass list(items) to accept the last value"
    )


def _is_plain_instance(value: object) -> bool:
    """Return whether the state of value is its __dict__, which only the user's code reads."""
    bases = [base for base in type(value).__mro__ if base.__module__ not in ("abc", "typing")][:-1]
    is_plain = bool(bases) and all(is_user_code(base) and "__slots__" not in vars(base) for base in bases)
    return is_plain or type(value) is SimpleNamespace


@lru_cache(maxsize=4096)
def _list_passed_names(code: CodeType) -> set[str]:
    """Return the variables and attributes whose values code uses other than to access an attribute."""
    names: set[str] = set()
    for part in iterate_code(code) if code.co_name != "__enter__" else ():
        for first, second in pairwise(dis.get_instructions(part)):
            if "LOAD" in first.opname and "CONST" not in first.opname:
                loaded = first.argval if type(first.argval) is tuple else [first.argval]  # It can load two.
                cells = () if "DEREF" in first.opname else part.co_cellvars + part.co_freevars
                passed = loaded[:-1] if second.opname.endswith(("_ATTR", "_METHOD")) else loaded
                names.update(name for name in passed if name not in cells or "ATTR" in first.opname)
    if "self" in names and "self" not in code.co_freevars:  # It stands for the instances of one class.
        return names - {"self"} | {code.co_qualname.rpartition(".")[0] + ".self"}
    return names


class _DigestPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Hashes a value without copying its arrays. Code and plain instances count by identity."""

    def __init__(self, value: object, lazy_variables: dict[int, Any]) -> None:
        hasher, self._lazy_variables = xxh3_128(), lazy_variables
        self.references: list[Any] = []

        def hash_buffer(data: Any) -> None:
            hasher.update(pickle.PickleBuffer(data).raw())

        super().__init__(SimpleNamespace(write=hash_buffer), protocol=5, buffer_callback=hash_buffer)
        with suppress(Exception):  # Pickling the kernel reports the error, if it reaches value.
            self.dump(value)
        self.digest = hasher.digest()

    def reducer_override(self, value: Any) -> Any:
        if value is int:
            return NotImplemented
        if type(value) is MethodType:
            return int, (), (value.__func__, value.__self__)
        has_identity = type(value) is object or issubclass(type(value), _IDENTITY_TYPES)
        if has_identity or is_code(value) or is_numba_object(value) or _is_plain_instance(value):
            self.references.append(value)
            return int, (id(value),)
        if (xarray := get_imported_module("xarray")) and type(value) is xarray.Variable:
            if not value._in_memory:
                self._lazy_variables[id(value)] = value
            if id(value) in self._lazy_variables:  # Loading it is no change.
                return int, (id(value),), (value.dims, value.attrs)
        check_capturable(value)
        reduction = reduce_standard_object(value)
        return reduce_without_caches(value) if reduction is NotImplemented else reduction


def _list_code_members(code: Any) -> list[Any]:
    if type(code) is not FunctionType:
        return [*vars(code).values(), *getattr(code, "__bases__", ())] if is_user_code(code) else []
    if not is_user_code(code):
        return [code.__closure__]
    facts = analyze_code(code.__code__, code.__code__.co_filename)
    imported_names = find_imported_names(code.__code__, code.__globals__.get("__package__"))
    namespace = code.__globals__ if looks_up_globals(facts) else None
    return [*get_function_state(code, facts), *map(sys.modules.get, imported_names), namespace]


def _find_parts(root: object, follows_code: bool) -> dict[int, Any]:
    """Return by id the objects that root reaches, except scalars, tuples and dtypes."""
    pending: list[Any] = [root]
    parts: dict[int, Any] = {}
    while pending:
        value = pending.pop()
        if type(value) in SCALAR_TYPES or id(value) in parts or issubclass(type(value), np.dtype):
            continue
        if not follows_code and (is_code(value) or _is_plain_instance(value)):
            continue  # Its variables have their own snapshots.
        parts[id(value)] = value
        pending += _list_code_members(value) if is_code(value) else gc.get_referents(value)
        if issubclass(type(value), np.ndarray):
            pending += [value.base, *(np.asarray(value).flat if value.dtype.hasobject else ())]
    return {key: part for key, part in parts.items() if type(part) is not tuple}


class _Variable(NamedTuple):
    holder: Any
    name: str


class _Snapshot(NamedTuple):
    variable: _Variable
    value: Any
    digest: bytes
    is_exposed: bool
    """The iterator can reach a part of value, and so change it in place."""


def _read_file_state(path: str, needs_digest: bool) -> object:
    """A timestamp does not show a second change within its tick, so a small new file has a digest."""
    with suppress(OSError):
        if (status := os.stat(path)).st_size <= MAX_HASHED_FILE_BYTES and needs_digest:
            return xxh3_128(Path(path).read_bytes()).digest()
        return status.st_ino, status.st_size, status.st_mtime_ns
    return None


def _read_settings() -> dict[str, Any]:
    settings: dict[str, Any] = read_library_options()
    can_raise = any(item[0] == "error" for item in warnings.filters)
    return settings | {
        "os": {"environ": posix.environ, "getcwd()": get_working_directory()},
        "numpy.errstate": np.geterr(),
        "warnings": {"filters": [item for item in warnings.filters if can_raise and item[0] == "error"]},
    }


class IteratorWatch:
    """Create it when the first item has been yielded."""

    def __init__(self, function: object, iterator: object) -> None:
        self._iterator_parts: dict[int, Any] | None = _find_parts(iterator, follows_code=True)
        """None after the first item, when a new variable may hold what the iterator has created since."""
        self._settings = copy_nested(_read_settings())
        self._snapshots: dict[tuple[int, str], _Snapshot] = {}
        self._visited: dict[int, Any] = {}
        self._attribute_owners: dict[int, tuple[Any, set[str]]] = {}
        """Each module, class and instance, with the names of its attributes that are watched."""
        self._names: set[str] = set()
        """Those that the visited code uses. Other attributes, such as the iterator's counter, may change."""
        self._passed_names = {""}
        self._names_by_id = defaultdict[int, set[str]](set)
        """The variables that hold each instance, and "" if a container does. Other code may get all of it."""
        self._file_states: dict[str, object] = {}
        self._new_strings, self._function_paths = list[Any](), list[str]()
        self._lazy_variables: dict[int, Any] = {}
        self._pending: list[Any] = _DigestPickler(self._settings, {}).references
        self._watch_variable(_Variable({"function": function}, "function"))

    def check_item(self, new_code: Iterable[Any], named_paths: Iterable[bytes] = ()) -> None:
        """Call this for each item, with the code that no earlier item holds."""
        self._check_settings()
        for snapshot in self._snapshots.values():
            if snapshot.is_exposed or read_variable(*snapshot.variable) is not snapshot.value:
                self._check_variable(snapshot)
        self._pending += new_code
        while self._pending:
            while self._pending:
                if id(owner := self._pending.pop()) not in self._visited:
                    self._visited[id(owner)] = owner
                    self._visit_owner(owner)
            for owner, watched_names in self._attribute_owners.values():
                for name in self._select_attributes(owner) - watched_names:
                    watched_names.add(name)
                    self._watch_variable(_Variable(vars(owner), name))
        self._function_paths += map(os.fspath, filter(os.path.isfile, self._new_strings))
        self._iterator_parts, self._new_strings = None, []
        self._check_files([*self._function_paths, *map(os.fsdecode, named_paths)])

    def _check_files(self, paths: list[str]) -> None:
        for path in paths:
            if (old := self._file_states.get(path)) and old != _read_file_state(path, type(old) is bytes):
                raise _make_error(f"the file {path!r}")
            if not old and os.path.isfile(path):
                self._file_states[path] = _read_file_state(path, can_have_changed(path, time.time() - 1))

    def check_final_state(self) -> None:
        self._check_files(list(self._file_states))
        self._check_settings()
        for snapshot in self._snapshots.values():
            self._check_variable(snapshot)
        for owner, watched_names in self._attribute_owners.values():
            for name in self._select_attributes(owner) - watched_names:
                if not is_code(vars(owner)[name]):  # An import adds a submodule to its package.
                    raise _make_error(f"the variable {name!r}")

    def _check_settings(self) -> None:
        for name, options in _read_settings().items():
            if name not in self._settings:  # The iterator has just imported the library.
                self._settings[name] = copy_nested(options)
            if is_equal(options, self._settings[name]):
                continue
            for path in find_changes(self._settings[name], options):
                if self._is_used_setting(name, path):
                    raise _make_error(f"the setting {'.'.join(map(os.fsdecode, path))} of {name}")
            self._settings[name] = copy_nested(options)

    def _is_used_setting(self, name: str, path: tuple[Any, ...]) -> bool:
        if name not in LIBRARIES:
            return path[0] != "environ" or _is_sent(path[1], posix.environ.get(path[1], b""))
        if name == "rasterio.env" and path[0].startswith(_OPEN_RASTER_OPTIONS):
            return False
        if LIBRARIES[name].is_sent_if_named:
            return name in self._names
        return LIBRARIES[name].is_sent(path[0])

    def _check_variable(self, snapshot: _Snapshot) -> None:
        value = read_variable(*snapshot.variable)
        digest = _DigestPickler(value, self._lazy_variables).digest
        # An object whose pickle differs each time cannot be compared.
        if digest != snapshot.digest and digest == _DigestPickler(value, self._lazy_variables).digest:
            raise _make_error(f"the variable {snapshot.variable.name!r}")

    def _watch_variable(self, variable: _Variable) -> None:
        if (key := (id(variable.holder), variable.name)) not in self._snapshots:
            pickler = _DigestPickler(value := read_variable(*variable), self._lazy_variables)
            parts, reached = _find_parts(value, follows_code=False), self._iterator_parts
            is_exposed = bool(parts if reached is None else parts.keys() & reached.keys())
            self._snapshots[key] = _Snapshot(variable, value, pickler.digest, is_exposed)
            self._pending += pickler.references
            self._new_strings += [value] if issubclass(type(value), str | Path) else []
            for item in pickler.references:
                is_direct = item is value or (type(value) is MethodType and item is value.__self__)
                self._names_by_id[id(item)].add(variable.name if is_direct else "")

    def _visit_owner(self, owner: Any) -> None:
        if type(owner) in (FunctionType, CACHED_FUNCTION_TYPE):
            self._pending += vars(owner).get("__wrapped__"), *vars(owner).get("registry", {}).values()
        if type(owner) is FunctionType:
            self._visit_function(owner)
        elif is_user_code(owner) or _is_plain_instance(owner) or _is_package_module(owner):
            self._attribute_owners[id(owner)] = owner, set()
            self._pending += type(owner), *(owner.__mro__ if isinstance(owner, type) else ())

    def _visit_function(self, function: FunctionType) -> None:
        code, namespace = function.__code__, function.__globals__
        if not (is_user_code(function) or is_inspected_module(namespace.get("__name__"))):
            return
        facts = analyze_code(code, code.co_filename)
        if not is_user_code(function):
            variables = [
                _Variable(namespace, name) for name in _select_constants(namespace, facts.global_names)
            ]
        else:
            self._names |= facts.names.union(facts.strings)
            self._new_strings += facts.strings
            self._passed_names |= _list_passed_names(code)
            self._pending += map(sys.modules.get, find_imported_names(code, namespace.get("__package__")))
            computed_names = select_script_globals(namespace, facts, ()) if looks_up_globals(facts) else ()
            variables = [_Variable(namespace, name) for name in (*facts.global_names, *computed_names)]
            variables += map(_Variable, function.__closure__ or (), code.co_freevars)
            variables += [
                _Variable(function, name) for name in _FUNCTION_ATTRIBUTES if getattr(function, name)
            ]
        for variable in variables:
            self._watch_variable(variable)

    def _select_attributes(self, owner: Any) -> set[str]:
        namespace = vars(owner)
        if _is_package_module(owner):
            return set(_select_constants(namespace, self._names & namespace.keys()))
        names: set[str] = self._names & namespace.keys()
        if isinstance(owner, type):
            names.update(
                name
                for name, value in namespace.items()
                if name.startswith("__") and type(value) is FunctionType and name not in _UNREAD_SPECIAL_NAMES
            )
        elif not isinstance(owner, ModuleType) and (
            any(f"{base.__qualname__}.self" in self._passed_names for base in type(owner).__mro__)
            or "__dict__" in self._names
            or self._passed_names & self._names_by_id[id(owner)]
        ):
            names.update(namespace)
        return {name for name in names if type(getattr(type(owner), name, None)) is not cached_property}


def _is_package_module(value: Any) -> bool:
    return type(value) is ModuleType and is_inspected_module(value.__name__)


def _select_constants(namespace: dict[str, Any], names: Iterable[str]) -> list[str]:
    """The other globals of an installed package, and its private ones, are often caches and counters."""
    return [
        name
        for name in names
        if name in namespace
        and name[0] != "_"
        and (type(value := namespace[name]) in SCALAR_TYPES or is_code(value))
    ]


def list_user_owners(function: object) -> list[Any]:
    """Return the user's functions, classes and modules that function can reach."""
    (watch := IteratorWatch(function, None)).check_item(())
    return list(filter(is_user_code, watch._visited.values()))

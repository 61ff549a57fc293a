"""In the client: finds the program's replacements of the functions and constants inside a platform package.

The user's code and a changed literal are recognized without a fresh import.
See journal/decisions/package-state.md.
"""

import math
import sys
from collections import defaultdict
from functools import lru_cache, partial
from operator import call, itemgetter
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from reorder.user_code.classification import CodeManifest, get_accessor
from reorder.user_code.code_facts import read_cells
from reorder.user_code.named_callables import NAMED_CALLABLE_TYPES
from reorder.user_code.object_graph import get_attribute_dictionary
from reorder.user_code.package_code import find_literal_constants
from reorder.user_code.package_scope import (
    STATELESS_PACKAGES,
    is_inspected_module,
    is_platform_module,
    read_namespace,
)
from reorder.user_code.user_modules import get_package_name, is_user_code, iterate_code

MAX_WATCHES = 256
MAX_REGISTRY_LENGTH = 32
"""SciPy looks up solvers by name in such dictionaries."""
_FOLLOWED_STATELESS_PACKAGES = frozenset(["numpy", "pandas", "xarray"])
PROCESS_PACKAGES = frozenset(["__main__", "builtins", "logging", "sys", "threading", "warnings"])
"""Their hooks belong to one process."""
_INITIAL_GLOBALS = {module.__name__: dict(vars(module)) for module in (np, math)}
"""Stateless functions use these modules, whose constants come from compiled code."""


class Patch(NamedTuple):
    owner_path: tuple[str, ...]
    """The name of a module, followed by that of a class if name is its attribute."""
    name: str
    value: Any


def is_replacement(value: Any) -> bool:
    if type(value) in (classmethod, staticmethod, MethodType):
        return is_replacement(value.__func__)
    if type(value) in (partial, property):
        return is_replacement(value.func if type(value) is partial else value.fget)
    is_mock = type(value).__module__ == "unittest.mock" and type(value).__name__.endswith("Mock")
    return is_mock or is_user_code(value) or (callable(value) and is_user_code(type(value)))


def _is_reassigned(module_name: str, name: str, value: Any) -> bool:
    """Return whether the program may have assigned a number or an installed function to a public global."""
    if name.startswith("_") or get_package_name(module_name) in PROCESS_PACKAGES:
        return False
    if module_name in _INITIAL_GLOBALS:
        is_sendable = isinstance(value, (int, float, np.number, partial, type, *NAMED_CALLABLE_TYPES))
        return is_sendable and value is not _INITIAL_GLOBALS[module_name].get(name)
    if type(value) not in NAMED_CALLABLE_TYPES or value.__name__ == name:
        return False
    # It may also be the package's own alias, which is harmless to send.
    owner = sys.modules.get(getattr(value, "__module__", module_name))
    return getattr(owner, "__dict__", {}).get(value.__name__) is value


@lru_cache(maxsize=65536)
def _list_names(code: CodeType) -> frozenset[str]:
    return frozenset[str]().union(*[part.co_names for part in iterate_code(code)])


class PlatformWatch:
    """Follows the names in the code of the packages that a function uses, and watches what they name."""

    def __init__(self, manifest: CodeManifest) -> None:
        self.patches: list[Patch] = []
        self.tables: list[tuple[str, str]] = []
        """The module and name of each table of scipy.constants, whose items the program may set."""
        self._watched: dict[int, tuple[dict[str, Any], list[str]]] = {}
        """By id, each namespace and the names of its callables and constants that are reached."""
        self._class_namespaces: list[dict[str, Any]] = []
        self._visited_members: set[tuple[int, str]] = set()
        self._visited_values: dict[int, object] = {}
        self._pending: list[Any] = []
        self._names = set(manifest.library_names)
        self._unused_methods = defaultdict[str, list[tuple[tuple[str, ...], Any]]](list)
        packages = {get_package_name(module) for module, name in manifest.platform_globals if "." not in name}
        packages.update(filter(is_platform_module, map(get_package_name, manifest.library_modules)))
        self._packages = packages - (STATELESS_PACKAGES - _FOLLOWED_STATELESS_PACKAGES) - PROCESS_PACKAGES
        self._packages -= {"numba", "llvmlite"}  # The code of a compiler computes no values.
        for module_name, name in manifest.platform_globals:
            *class_names, key = name.split(".")
            owner = sys.modules.get(module_name)
            owner = getattr(owner, class_names[0], None) if class_names else owner
            if owner is not None and key in (namespace := get_attribute_dictionary(owner)):
                if module_name in _INITIAL_GLOBALS:
                    self._watch_member(namespace, key)
                value = namespace[key]
                if not (class_names or is_replacement(value)) and _is_reassigned(module_name, key, value):
                    self.patches.append(Patch((module_name,), key, value))
                self._add_member((module_name, *class_names), namespace, key)
            elif class_names and owner is not None:
                self._class_namespaces.append(namespace)
        if ("sys", "argv") in manifest.platform_globals or (
            "argparse",
            "ArgumentParser",
        ) in manifest.platform_globals:
            self._watch_member(vars(sys), "argv")
            self.patches.append(Patch(("sys",), "argv", sys.argv))
        self._named_ids = set(map(id, self._pending))
        while self._pending:
            self._follow_value(self._pending.pop())
        self.patches.sort(key=itemgetter(0, 1))
        self._namespaces = [namespace for namespace, _ in self._watched.values()]
        self._getters = [itemgetter(*names) for _, names in self._watched.values()]
        self._state = self._read_state()
        del self._visited_members, self._visited_values, self._unused_methods, self._names

    def _read_state(self) -> list[object]:
        """The size of a class shows an attribute that overrides an inherited one."""
        return [*map(call, self._getters, self._namespaces), *map(len, self._class_namespaces)]

    def is_current(self) -> bool:
        try:
            return self._read_state() == self._state
        except Exception:  # A name was deleted, or a replacement cannot be compared.
            return False

    def _add_member(self, owner_path: tuple[str, ...], namespace: dict[str, Any], name: str) -> None:
        if (id(namespace), name) in self._visited_members:
            return
        self._visited_members.add((id(namespace), name))
        value = namespace.get(name)
        if type(value) in (dict, list) and owner_path[0].startswith("scipy.constants"):
            self.tables.append((owner_path[0], name))
        if type(value) is dict and len(value) <= MAX_REGISTRY_LENGTH and owner_path[0].startswith("scipy."):
            self._pending += filter(callable, list(value.values()))
        accessor = get_accessor(value) if owner_path[0] in ("pandas", "xarray") else None
        if is_user_code(accessor):
            self._watch_member(namespace, name)
            self.patches.append(Patch(owner_path, name, value))
        if isinstance(accessor, type) and is_inspected_module(accessor.__module__):
            # An executor imports the owner of an assignment, which registers the accessor.
            self._watch_member(namespace, name)
            self.patches.append(Patch((accessor.__module__,), "__name__", accessor.__module__))
        is_constant = type(value) in (bool, int, float) and len(owner_path) == 1 and name[:2] != "__"
        if is_constant and get_package_name(owner_path[0]) in self._packages:
            literal = find_literal_constants(owner_path[0]).get(name)
            if literal is not None:
                self._watch_member(namespace, name)
                self.patches += [Patch(owner_path, name, value)] if value != literal else []
        if not (callable(value) or type(value) in (classmethod, property)):
            return
        self._watch_member(namespace, name)
        if is_replacement(value):
            self.patches.append(Patch(owner_path, name, value))
        elif get_package_name(owner_path[0]) in self._packages:
            self._pending.append(value)

    def _watch_member(self, namespace: dict[str, Any], name: str) -> None:
        self._watched.setdefault(id(namespace), (namespace, []))[1].append(name)

    def _follow_value(self, value: Any) -> None:
        if id(value) in self._visited_values:
            return
        self._visited_values[id(value)] = value
        if issubclass(value_type := type(value), type):
            self._follow_class(value)
        elif value_type in (classmethod, staticmethod, MethodType, property, partial):
            self._pending += [getattr(value, name, None) for name in ("__func__", "fget", "func")]
        elif callable(value):
            self._pending += [value_type, *filter(callable, list(get_attribute_dictionary(value).values()))]
            if value_type is FunctionType:
                self._follow_function(value)

    def _follow_class(self, class_object: type) -> None:
        module_name, name = str(class_object.__module__), class_object.__qualname__
        # NumPy's functions name its classes, such as MaskedArray, mostly to test for them.
        if is_numpy_class := get_package_name(module_name) == "numpy":
            if id(class_object) not in self._named_ids:
                return
            self._named_ids.update(map(id, class_object.__bases__))
        self._pending += class_object.__bases__
        module = sys.modules.get(module_name) if get_package_name(module_name) in self._packages else None
        if module is None or read_namespace(module).get(name) is not class_object:
            return
        self._class_namespaces.append(namespace := get_attribute_dictionary(class_object))
        for key in list(namespace):
            if is_numpy_class or key in self._names or key.startswith("__"):
                self._add_member((module_name, name), namespace, key)
            else:
                self._unused_methods[key].append(((module_name, name), namespace))

    def _follow_function(self, function: FunctionType) -> None:
        self._pending += filter(callable, read_cells(function).values())
        module_name = str(function.__globals__.get("__name__"))
        if get_package_name(module_name) not in self._packages or module_name not in sys.modules:
            return
        names = _list_names(function.__code__)
        self._names |= names
        for name in self._unused_methods.keys() & names:
            for owner_path, namespace in self._unused_methods.pop(name):
                self._add_member(owner_path, namespace, name)
        # An import statement in the function names its module.
        module_names = {module_name, *(name for name in names if "." in name and name in sys.modules)}
        modules = [sys.modules[name] for name in module_names]
        while modules:
            namespace = read_namespace(modules.pop())
            for name in namespace.keys() & names:
                if type(value := namespace[name]) is not ModuleType:
                    self._add_member((str(namespace["__name__"]),), namespace, name)
                elif value.__name__ not in module_names and _is_watched_module(value.__name__):
                    module_names.add(value.__name__)
                    modules.append(value)


def _is_watched_module(name: str) -> bool:
    return is_platform_module(name) and get_package_name(name) not in PROCESS_PACKAGES


_watches: dict[object, PlatformWatch] = {}


def get_platform_watch(manifest: CodeManifest) -> PlatformWatch:
    key = (manifest.platform_globals, manifest.library_modules, manifest.library_names)
    if (watch := _watches.get(key)) is None or not watch.is_current():
        if len(_watches) >= MAX_WATCHES:
            _watches.clear()
        watch = _watches[key] = PlatformWatch(manifest)
    return watch

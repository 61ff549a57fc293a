"""Lists the public data of a small installed package, as in package.config.OPTIONS["units"] = "K".

The client cannot tell which of these values its program has assigned, so it sends all of them, and an
executor assigns those that differ from its own.
"""

import re
import sys
from collections.abc import Callable, Iterable, Iterator
from enum import Enum
from functools import lru_cache
from pathlib import PurePath
from types import CodeType, FunctionType, NoneType
from typing import Any

import numpy as np

from reorder.user_code.user_modules import (
    get_filename,
    get_package_name,
    is_installed_module,
    is_third_party_path,
    is_user_module,
)

MAX_PACKAGE_MODULES = 32
MAX_CONTAINER_ITEMS = 256
MAX_DEPTH = 4
MAX_VALUE_BYTES = 4096

Path = tuple[Any, ...]
"""Attribute names and dictionary keys below a module."""

_SCALAR_TYPES = (NoneType, int, float, complex, np.number, Enum)
_CONFIGURATION_NAME = re.compile(r"conf|default|option|param|setting", re.IGNORECASE)
_IMPORT_FLAG_NAME = re.compile(r"has_|have_|available|installed", re.IGNORECASE)
_PROCESS_NAME = re.compile(
    r"cache|thread|cpu|(?<!s)core|n_?proc|worker|version|(?<![a-z])(pid|host)|te?mp_?dir", re.IGNORECASE
)
"""Such a global describes one process or host."""
_INITIALIZATION_NAME = re.compile(r"loaded|ready|initiali[sz]ed|started|opened", re.IGNORECASE)
"""Such a value describes a resource that another process lacks."""


def list_package_modules(module_names: Iterable[str]) -> list[str]:
    """Return the imported Python modules of the small packages that module_names belong to."""
    packages = sorted(set(map(get_package_name, module_names)))
    return [name for package in packages for name in _list_modules(package, len(sys.modules))]


@lru_cache(maxsize=256)
def _list_modules(package_name: str, _module_count: int) -> list[str]:
    """A package outside site-packages is the user's own, whatever its size."""
    names = sorted(name for name in list(sys.modules) if get_package_name(name) == package_name)
    filenames = {name: get_filename(sys.modules[name]) for name in names if is_installed_module(name)}
    if len(names) > MAX_PACKAGE_MODULES and any(map(is_third_party_path, filenames.values())):
        return []
    return [name for name, filename in filenames.items() if filename.endswith(".py")]


def load_module_code(module_name: str) -> CodeType | None:
    """Return None for a module without Python code."""
    try:
        code: CodeType | None = vars(sys.modules[module_name])["__spec__"].loader.get_code(module_name)
    except (AttributeError, ImportError, KeyError, OSError, SyntaxError):
        return None
    return code


def is_plain(value: Any, depth: int = 0) -> bool:
    """Return whether value is small, and consists of numbers, strings and paths that any host can use."""
    value_type = type(value)
    if value_type in (str, bytes) or issubclass(value_type, PurePath):
        return len(text := str(value)) <= MAX_VALUE_BYTES and not is_third_party_path(text + "/")
    if value_type is np.ndarray:
        return bool(value.nbytes <= MAX_VALUE_BYTES and not value.dtype.hasobject)
    if value_type in (dict, list, set, frozenset, tuple):
        items = [*value, *value.values()] if value_type is dict else value
        is_small = len(value) <= MAX_CONTAINER_ITEMS and depth < MAX_DEPTH
        return is_small and all(is_plain(item, depth + 1) for item in items)
    return issubclass(value_type, _SCALAR_TYPES)


def is_configuration_name(name: object) -> bool:
    return _CONFIGURATION_NAME.search(str(name)) is not None


def is_user_function(value: object) -> bool:
    if type(value) is not FunctionType:
        return False
    return (name := value.__globals__.get("__name__")) == "__main__" or is_user_module(name)


def is_empty_container(value: Any) -> bool:
    """The tasks may fill one as their cache."""
    return type(value) in (dict, list, set) and not value


def iterate_generators(module_name: str, is_generator: Callable[[object], bool]) -> Iterator[Path]:
    """Yield the paths of the generators that the module's objects, classes and default arguments hold."""
    for name, value in list(vars(sys.modules[module_name]).items()):
        if type(value) is FunctionType:
            if value.__module__ == module_name and any(map(is_generator, value.__defaults__ or ())):
                yield name, "__defaults__"
        elif not name.startswith("__"):
            members = _get_own_members(value, get_package_name(module_name))
            yield from ((name, key) for key, member in members.items() if is_generator(member))


def iterate_settings(module_name: str) -> Iterator[tuple[Path, Any]]:
    """Yield the plain values of a module, and the user's functions that replace some of its own."""
    for name, value in list(vars(sys.modules[module_name]).items()):
        is_imported_class = issubclass(type(value), type) and value.__module__ != module_name
        if not (is_imported_class or (type(value) is bool and _IMPORT_FLAG_NAME.search(name))):
            yield from _iterate_values((name,), value, get_package_name(module_name))


def _iterate_values(path: Path, value: Any, package_name: str) -> Iterator[tuple[Path, Any]]:
    if is_user_function(value):
        yield path, value
        return
    value_type, name = type(value), str(path[-1])
    is_configuration = is_configuration_name(name)
    if value_type is FunctionType or name.startswith("__") or _INITIALIZATION_NAME.search(name):
        return
    if len(path) == 1 and (_PROCESS_NAME.search(name) or (name.startswith("_") and not is_configuration)):
        return
    members = _get_own_members(value, package_name)
    if len(members) > MAX_CONTAINER_ITEMS:
        return
    has_process_state = any(_INITIALIZATION_NAME.search(key) for key in members if type(key) is str)
    if is_plain(value) and not has_process_state:
        if len(path) == 1 or not is_empty_container(value):
            yield path, value
    elif len(path) < MAX_DEPTH and members:
        # A part of an object's state could contradict the rest, as a length does without its buffer.
        is_complete = not has_process_state and all(
            str(key).startswith(("__", "_abc_")) or _is_plain_or_code(member, package_name)
            for key, member in members.items()
        )
        for key, member in members.items():
            # An object that a class holds is usually the state that its instances share.
            is_shared_state = issubclass(value_type, type) and not (
                is_plain(member) or is_configuration_name(key)
            )
            is_sent = (is_complete or is_configuration) and not is_shared_state
            if type(key) in (str, int) and (is_sent or is_user_function(member)):
                yield from _iterate_values((*path, key), member, package_name)


def _is_plain_or_code(value: Any, package_name: str) -> bool:
    is_code = callable(value) or hasattr(type(value), "__get__")
    if is_code or is_plain(value):
        return True
    return bool(members := _get_own_members(value, package_name)) and all(map(is_plain, members.values()))


def _get_own_members(value: Any, package_name: str) -> dict[Any, Any]:
    """Return the entries of a dictionary, or the attributes of a class of the package or of its instance."""
    if issubclass(value_type := type(value), dict):
        return dict(dict.items(value))
    owner = value if issubclass(value_type, type) else value_type
    is_own = get_package_name(str(owner.__module__)) == package_name and not issubclass(owner, Enum)
    is_namespace = value_type.__name__ in ("SimpleNamespace", "Namespace")
    return dict(vars(value)) if (is_own or is_namespace) and value_type.__dictoffset__ else {}

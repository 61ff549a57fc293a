"""Sends the globals of installed modules that the client's program has assigned, as in package.SCALE = 2.

A global counts if its module initializes it with a constant, and changes it at most in a setter. In a small
package, so does everything that package_settings lists. Any other global may be private state, such as a flag
for an open resource, which must not reach another process.
"""

import dis
import pickle
import sys
from collections.abc import Callable, Iterable
from functools import lru_cache, partial
from itertools import pairwise
from pathlib import PurePath
from types import CodeType, FunctionType, NoneType
from typing import Any

import numpy as np

from reorder.user_code.classification import ENVIRONMENT_NAMES, STATELESS_PACKAGES
from reorder.user_code.code_pickling import pickle_with_modules
from reorder.user_code.package_settings import (
    Path,
    is_configuration_name,
    is_empty_container,
    is_plain,
    is_user_function,
    iterate_generators,
    iterate_settings,
    list_package_modules,
    load_module_code,
)
from reorder.user_code.random_streams import GENERATOR_TYPES, is_global_generator, pickle_with_streams
from reorder.user_code.user_modules import get_package_name, iterate_code

_SENT_TYPES = (NoneType, int, float, complex, str, bytes, PurePath, np.number, np.ndarray)
_DISPLAY_OPERATIONS = ("BUILD_", "DICT_UPDATE", "LIST_EXTEND", "SET_UPDATE")
_ABSENT = object()
_CONSTANT_OPERATIONS = ("LOAD_CONST", "LOAD_SMALL_INT", "LOAD_COMMON_CONSTANT")
"""Python 3.15 loads None, the Booleans and some other constants with the last."""
_STORE_GLOBAL = dis.opmap["STORE_GLOBAL"]
_GENERATOR_TYPES = (np.random.Generator, *GENERATOR_TYPES)


def pickle_assigned_globals(module_names: Iterable[str]) -> bytes:
    """In the client: return the argument of AssignedGlobals.assign_globals, which is empty if none differs.

    Random generators are included, because each executor's copy would draw the same numbers.
    """
    names = _filter_configurable(module_names)
    small_module_names = list_package_modules(names)
    assignments: dict[tuple[str, Path], Any] = {}
    for module_name in dict.fromkeys(names + small_module_names):
        namespace = vars(sys.modules[module_name])
        spec_id = id(namespace.get("__spec__"))
        constants = _find_constants(module_name, spec_id)
        for name, constant in constants.items():
            if (
                (value := namespace.get(name, constant)) is not constant
                and _is_sendable(value)
                and (type(value) is not type(constant) or repr(value) != repr(constant))
                and _is_setting(module_name, spec_id, name)
            ):
                assignments[module_name, (name,)] = value
        for path, value in iterate_settings(module_name) if module_name in small_module_names else ():
            if _is_assignable(module_name, spec_id, path, value):
                assignments[module_name, path] = value
        for path in _find_generator_paths(module_name, spec_id):
            if (value := _get_value(module_name, path)) is not None:
                assignments[module_name, path] = value
    if any(map(is_user_function, assignments.values())):
        return pickle_with_modules(assignments)[0]
    return pickle_with_streams(assignments) if assignments else b""


def list_package_variables(module_names: Iterable[str]) -> set[str]:
    """Return the strings that could name an environment variable which a small package reads."""
    return {
        name
        for module_name in list_package_modules(_filter_configurable(module_names))
        for name in _find_variable_names(module_name, id(vars(sys.modules[module_name]).get("__spec__")))
    }


def _filter_configurable(module_names: Iterable[str]) -> list[str]:
    return [
        name
        for name in module_names
        if name in sys.modules
        and (package_name := get_package_name(name)) not in STATELESS_PACKAGES
        and package_name not in sys.stdlib_module_names
    ]


@lru_cache(maxsize=256)
def _find_variable_names(module_name: str, _spec_id: int) -> list[str]:
    parts = list(iterate_code(code)) if (code := load_module_code(module_name)) else []
    if all(ENVIRONMENT_NAMES.isdisjoint(part.co_names) for part in parts):
        return []
    return [
        item
        for part in parts
        for item in part.co_consts
        if type(item) is str and item.isupper() and item.isidentifier()
    ]


def _is_sendable(value: Any) -> bool:
    """Return whether value is data, as opposed to a handle."""
    if type(value) in (dict, list, tuple):
        return all(map(_is_sendable, value.values() if type(value) is dict else value))
    is_labeled = get_package_name(type(value).__module__) in ("pandas", "xarray") and hasattr(value, "ndim")
    return is_labeled or isinstance(value, _SENT_TYPES)


def _is_assignable(module_name: str, spec_id: int, path: Path, value: object) -> bool:
    """Return False for a result of iterate_settings that the module's source shows to be no setting."""
    if len(path) == 1 and path[0] in _find_constants(module_name, spec_id) and not is_user_function(value):
        return False
    if is_empty_container(value):
        return path[0] in _find_filled_containers(module_name, spec_id)
    is_option_table = type(value) is dict and is_configuration_name(path[0])
    return is_option_table or path[0] not in _find_computed_names(module_name, spec_id)


@lru_cache(maxsize=256)
def _find_filled_containers(module_name: str, _spec_id: int) -> set[str]:
    """Return the globals that the module's top level assigns a display with items."""
    code = load_module_code(module_name)
    stores = _list_stores(code, ("STORE_NAME", "STORE_GLOBAL")) if code else ()
    return {name for load, name in stores if load.opname.startswith(_DISPLAY_OPERATIONS) and load.arg}


def _is_generator(value: object) -> bool:
    return issubclass(type(value), _GENERATOR_TYPES) and not is_global_generator(value)


@lru_cache(maxsize=256)
def _find_generator_paths(module_name: str, _spec_id: int) -> list[Path]:
    """A reload changes _spec_id."""
    names = [name for name, value in list(vars(sys.modules[module_name]).items()) if _is_generator(value)]
    is_small = module_name in list_package_modules([module_name])
    return [*zip(names), *(iterate_generators(module_name, _is_generator) if is_small else ())]


def _get_value(module_name: str, path: Path) -> Any:
    """Return None if the module has no value at path."""
    value: Any = sys.modules[module_name]
    for name in path:
        value = _get_members(value).get(name)
    return value


def _list_stores(code: CodeType, opnames: tuple[str, ...]) -> list[tuple[dis.Instruction, str]]:
    """Return the name that each store assigns, and the instruction that precedes it."""
    instructions = (item for item in dis.get_instructions(code) if item.opname != "EXTENDED_ARG")
    return [(load, store.argval) for load, store in pairwise(instructions) if store.opname in opnames]


@lru_cache(maxsize=256)
def _find_constants(module_name: str, _spec_id: int) -> dict[str, Any]:
    """Return the globals that the module's top level assigns exactly once, and with a constant."""
    code, constants, seen_names = load_module_code(module_name), dict[str, Any](), set[str]()
    for load, name in _list_stores(code, ("STORE_NAME", "STORE_GLOBAL")) if code else ():
        if name in seen_names:
            constants.pop(name, None)
        elif load.opname in _CONSTANT_OPERATIONS and not name.startswith("__"):
            constants[name] = load.argval
        seen_names.add(name)
    return constants


def _is_setting(module_name: str, spec_id: int, name: str) -> bool:
    """Return whether the module's functions assign only their own parameters to the global name."""
    return _find_stored_names(module_name, spec_id).get(name, not name.startswith("_"))


@lru_cache(maxsize=256)
def _find_computed_names(module_name: str, spec_id: int) -> set[str]:
    return {name for name, is_setting in _find_stored_names(module_name, spec_id).items() if not is_setting}


@lru_cache(maxsize=256)
def _find_stored_names(module_name: str, _spec_id: int) -> dict[str, bool]:
    """Return, for each global that the module's functions assign, whether they assign only parameters."""
    code, names = load_module_code(module_name), dict[str, bool]()
    for part in list(iterate_code(code))[1:] if code else ():
        if _STORE_GLOBAL in part.co_code[::2]:
            parameters = part.co_varnames[: part.co_argcount + part.co_kwonlyargcount]
            for load, name in _list_stores(part, ("STORE_GLOBAL",)):
                is_parameter = load.opname.startswith("LOAD_FAST") and load.argval in parameters
                names[name] = names.get(name, True) and is_parameter
    return names


def _get_members(owner: Any) -> Any:
    if type(owner) is FunctionType:
        return {"__defaults__": owner.__defaults__}
    return owner if isinstance(owner, dict) else getattr(owner, "__dict__", {})


def _set_member(owner: Any, key: Any, value: Any) -> None:
    """Bypass the __setattr__ of an instance, which may be frozen or may have effects."""
    if isinstance(owner, type | FunctionType):
        delattr(owner, key) if value is _ABSENT else setattr(owner, key, value)
    elif value is _ABSENT:
        _get_members(owner).pop(key, None)
    else:
        _get_members(owner)[key] = value


def _set_contents(container: Any, contents: Any) -> None:
    container.clear()
    (container.extend if type(container) is list else container.update)(contents)


def _is_equal(first: Any, second: Any) -> bool:
    if type(first) is np.ndarray:
        return first.dtype == second.dtype and bool(np.array_equal(first, second))
    return repr(first) == repr(second)


class AssignedGlobals:
    """The client's assignments in an executor, for the duration of one task."""

    def __init__(self) -> None:
        self._undo_steps: list[Callable[[], None]] = []
        self._pending: dict[tuple[str, Path], Any] = {}
        """The assignments to modules that are not imported so far."""

    def assign_globals(self, data: bytes) -> None:
        self._pending = pickle.loads(data) if data else {}
        self.assign_pending_globals()

    def assign_pending_globals(self) -> None:
        """Call this after each import."""
        for module_name, path in [item for item in self._pending if item[0] in sys.modules]:
            value = self._pending.pop((module_name, path))
            if (owner := _get_value(module_name, path[:-1])) is not None:
                self._assign_member(owner, path[-1], value)

    def _assign_member(self, owner: Any, key: Any, value: Any) -> None:
        original = _get_members(owner).get(key, _ABSENT)
        if is_plain(value) and original is not _ABSENT:
            # Any other object in place of None or in a container is what the package has cached here.
            is_cached = (value is None or type(value) is dict) and not is_plain(original)
            if is_cached or (type(original) is type(value) and _is_equal(original, value)):
                return
        if type(original) is type(value) and type(value) in (dict, list, set):
            # Other modules and default arguments may refer to the container.
            self._undo_steps.append(partial(_set_contents, original, original.copy()))
            _set_contents(original, value)
        else:
            self._undo_steps.append(partial(_set_member, owner, key, original))
            _set_member(owner, key, value)

    def restore_globals(self) -> None:
        self._pending = {}
        while self._undo_steps:
            self._undo_steps.pop()()

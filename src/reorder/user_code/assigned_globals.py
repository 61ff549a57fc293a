"""Sends the globals of installed modules that the client's program has assigned, as in package.SCALE = 2.

A global counts if its module initializes it with a constant, and changes it at most in a setter. Any other
global may be private state, such as a flag for an open resource, which must not reach another process.
"""

import dis
import pickle
import sys
from collections.abc import Iterable
from functools import lru_cache
from importlib import import_module
from itertools import pairwise
from pathlib import PurePath
from types import CodeType, NoneType
from typing import Any

import numpy as np

from reorder.user_code.classification import STATELESS_PACKAGES
from reorder.user_code.random_streams import GENERATOR_TYPES, is_global_generator, pickle_with_streams
from reorder.user_code.user_modules import get_package_name, iterate_code

_SENT_TYPES = (NoneType, int, float, complex, str, bytes, PurePath, np.number)
_GENERATOR_TYPES = (np.random.Generator, *GENERATOR_TYPES)


def pickle_assigned_globals(module_names: Iterable[str]) -> bytes:
    """In the client: return the argument of AssignedGlobals.assign_globals, which is empty if none differs.

    Random generators are included, because each executor's copy would draw the same numbers.
    """
    assignments = []
    for module_name in module_names:
        package_name = get_package_name(module_name)
        is_excluded = package_name in STATELESS_PACKAGES or package_name in sys.stdlib_module_names
        if is_excluded or module_name not in sys.modules:
            continue
        namespace = vars(sys.modules[module_name])
        spec_id = id(namespace.get("__spec__"))
        assignments += [
            (module_name, name, namespace[name])
            for name, constant in _find_constants(module_name, spec_id).items()
            if (value := namespace.get(name, constant)) is not constant
            and _is_sendable(value)
            and (type(value) is not type(constant) or value != constant)
            and _is_setting(module_name, spec_id, name)
        ]
        generator_names = _find_generator_names(module_name, spec_id)
        assignments += [(module_name, name, namespace[name]) for name in generator_names if name in namespace]
    return pickle_with_streams(assignments) if assignments else b""


def _is_sendable(value: object) -> bool:
    return all(map(_is_sendable, value)) if type(value) is tuple else isinstance(value, _SENT_TYPES)


@lru_cache(maxsize=256)
def _find_generator_names(module_name: str, _spec_id: int) -> list[str]:
    """A reload changes _spec_id."""
    return [
        name
        for name, value in list(vars(sys.modules[module_name]).items())
        if issubclass(type(value), _GENERATOR_TYPES) and not is_global_generator(value)
    ]


def _load_module_code(module_name: str) -> CodeType | None:
    """Return None for a module without Python code."""
    try:
        code: CodeType | None = vars(sys.modules[module_name])["__spec__"].loader.get_code(module_name)
    except (AttributeError, ImportError, KeyError, OSError, SyntaxError):
        return None
    return code


def _list_stores(code: CodeType, opnames: tuple[str, ...]) -> list[tuple[dis.Instruction, str]]:
    """Return the name that each store assigns, and the instruction that precedes it."""
    instructions = (item for item in dis.get_instructions(code) if item.opname != "EXTENDED_ARG")
    return [(load, store.argval) for load, store in pairwise(instructions) if store.opname in opnames]


@lru_cache(maxsize=256)
def _find_constants(module_name: str, _spec_id: int) -> dict[str, Any]:
    """Return the globals that the module's top level assigns exactly once, and with a constant."""
    code, constants, seen_names = _load_module_code(module_name), dict[str, Any](), set[str]()
    for load, name in _list_stores(code, ("STORE_NAME", "STORE_GLOBAL")) if code else ():
        if name in seen_names:
            constants.pop(name, None)
        elif load.opname in ("LOAD_CONST", "LOAD_SMALL_INT") and not name.startswith("__"):
            constants[name] = load.argval
        seen_names.add(name)
    return constants


@lru_cache(maxsize=1024)
def _is_setting(module_name: str, _spec_id: int, name: str) -> bool:
    """Return whether the module's functions assign only their own parameters to the global name."""
    code = _load_module_code(module_name)
    functions = [part for part in iterate_code(code) if part is not code] if code else []
    are_parameters = [
        load.opname.startswith("LOAD_FAST")
        and load.argval in part.co_varnames[: part.co_argcount + part.co_kwonlyargcount]
        for part in functions
        if name in part.co_names
        for load, stored_name in _list_stores(part, ("STORE_GLOBAL",))
        if stored_name == name
    ]
    return all(are_parameters) if are_parameters else not name.startswith("_")


class AssignedGlobals:
    """The client's assignments in an executor, for the duration of one task."""

    def __init__(self) -> None:
        self._originals: list[tuple[dict[str, Any], str, Any]] = []

    def assign_globals(self, data: bytes) -> None:
        for module_name, name, value in pickle.loads(data) if data else ():
            if name in (namespace := vars(import_module(module_name))):
                self._originals.append((namespace, name, namespace[name]))
                namespace[name] = value

    def restore_globals(self) -> None:
        while self._originals:
            namespace, name, value = self._originals.pop()
            namespace[name] = value

"""Tells from a package's bytecode how it uses a global or an attribute: as a cache, a handle or a setting."""

import dis
import inspect
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import pairwise
from types import CodeType
from typing import Any, NamedTuple

from reorder.user_code.package_scope import get_module_spec, list_imported_modules
from reorder.user_code.user_modules import iterate_code

_MUTATING_METHODS = frozenset(["__setitem__", "add", "append", "extend", "insert", "setdefault", "update"])
_CONSTRUCTORS = ("__init__", "__new__", "__post_init__")


class _FunctionFacts(NamedTuple):
    name: str
    mentioned_names: frozenset[str]
    stored_names: frozenset[str]
    loaded_globals: frozenset[str]
    changes_items: bool
    has_parameters: bool
    """Other than self."""
    returns_value: bool
    has_condition: bool
    has_call: bool

    def can_write(self, name: str) -> bool:
        return name in self.stored_names or (self.changes_items and name in self.mentioned_names)

    @property
    def is_setter(self) -> bool:
        return self.has_parameters and not self.returns_value


def load_module_code(module_name: str) -> CodeType | None:
    """Return None for a module without Python code."""
    spec: Any = get_module_spec(module_name)
    try:
        code: CodeType | None = spec.loader.get_code(module_name)
    except (AttributeError, ImportError, OSError, SyntaxError):
        return None
    return code


@lru_cache(maxsize=16384)
def _index_functions(module_name: str, _spec_id: int) -> dict[str, list[CodeType]]:
    """Return the functions of a module by the names and strings that they use. A reload changes _spec_id."""
    index = defaultdict(list)
    for part in iterate_code(code) if (code := load_module_code(module_name)) else ():
        if part.co_flags & inspect.CO_OPTIMIZED:
            for name in list_mentioned_names(part):
                index[name].append(part)
    return dict(index)


@lru_cache(maxsize=1024)
def find_literal_constants(module_name: str) -> dict[str, object]:
    """Return the literal of each global that a module assigns once and no function assigns, or else None.

    The compiler uses STORE_GLOBAL at the top level too if a function declares the name as global.
    """
    if (code := load_module_code(module_name)) is None:
        return {}
    # dis.get_instructions is slower, and the first launch of a function waits for this.
    labels = set(dis.findlabels(code.co_code))  # type: ignore[arg-type]
    literal, extension = None, 0
    constants: dict[str, object] = {}
    for index, (opcode, byte) in enumerate(zip(code.co_code[::2], code.co_code[1::2], strict=True)):
        name, argument, extension = dis.opname[opcode], extension | byte, 0
        literal = None if 2 * index in labels else literal
        if name == "EXTENDED_ARG":
            extension = argument << 8
            continue
        if name == "STORE_NAME":
            key = code.co_names[argument]
            constants[key] = None if key in constants else literal
        literal = (
            code.co_consts[argument]
            if name == "LOAD_CONST"
            else argument
            if name == "LOAD_SMALL_INT"
            else None
        )
    return constants


def list_mentioned_names(code: CodeType) -> frozenset[str]:
    constants = [item for value in code.co_consts for item in (value if type(value) is tuple else [value])]
    return frozenset(code.co_names).union(item for item in constants if type(item) is str and len(item) < 64)


@lru_cache(maxsize=16384)
def _analyze_function(code: CodeType) -> _FunctionFacts:
    instructions = list(dis.get_instructions(code))
    operations = {item.opname for item in instructions}
    parameter_count = (
        code.co_argcount + code.co_kwonlyargcount - (code.co_varnames[:1] in [("self",), ("cls",)])
    )
    return _FunctionFacts(
        code.co_name,
        list_mentioned_names(code),
        frozenset(item.argval for item in instructions if item.opname in ("STORE_GLOBAL", "STORE_ATTR")),
        frozenset(item.argval for item in instructions if item.opname == "LOAD_GLOBAL"),
        "STORE_SUBSCR" in operations or not _MUTATING_METHODS.isdisjoint(code.co_names),
        bool(parameter_count or code.co_flags & (inspect.CO_VARARGS | inspect.CO_VARKEYWORDS)),
        any(
            second.opname == "RETURN_VALUE" and not ("CONST" in first.opname and first.argval is None)
            for first, second in pairwise(instructions)
        ),
        bool(code.co_exceptiontable)
        or "setdefault" in code.co_names
        or any("JUMP_" in name and "_IF_" in name for name in operations),
        any(name.startswith("CALL") for name in operations),
    )


@lru_cache(maxsize=4096)
def _list_users(packages: frozenset[str], name: str, _module_count: int) -> list[_FunctionFacts]:
    return [
        _analyze_function(code)
        for module_name in _list_modules(packages, _module_count)
        for code in _index_functions(module_name, id(get_module_spec(module_name))).get(name, ())
    ]


@lru_cache(maxsize=256)
def _list_modules(packages: frozenset[str], _module_count: int) -> list[str]:
    return list_imported_modules(packages)


def _iterate_writers(packages: frozenset[str], name: str) -> Iterator[_FunctionFacts]:
    users = _list_users(packages, name, len(sys.modules))
    return (item for item in users if item.can_write(name) and item.name not in _CONSTRUCTORS)


def is_named_by_package(packages: frozenset[str], name: str) -> bool:
    codes = filter(None, map(load_module_code, list_imported_modules(packages)))
    return any(name in list_mentioned_names(part) for code in codes for part in list(iterate_code(code))[1:])


def is_written_by_package(packages: frozenset[str], name: str) -> bool:
    return any(_iterate_writers(packages, name))


def is_set_by_package(packages: frozenset[str], name: str) -> bool:
    """Return whether a function without parameters sets the ContextVar name."""
    users = _list_users(packages, name, len(sys.modules))
    return any("set" in item.mentioned_names and not item.has_parameters for item in users)


def is_stored_by_constructor(packages: frozenset[str], name: str) -> bool:
    users = _list_users(packages, name, len(sys.modules))
    return any(item.name in _CONSTRUCTORS and name in item.stored_names for item in users)


def is_hash_name(packages: frozenset[str], name: str) -> bool:
    """Return whether a function that calls hash or id stores name."""
    users = _list_users(packages, name, len(sys.modules))
    return any(
        name in item.stored_names and not item.loaded_globals.isdisjoint(["hash", "id"]) for item in users
    )


def is_written_only_by_setters(packages: frozenset[str], name: str) -> bool:
    """A function that initializes a global on demand reads it, or has no parameter."""
    writers = [item for item in _iterate_writers(packages, name) if name in item.stored_names]
    return all(item.is_setter and name not in item.loaded_globals for item in writers)


def is_filled_on_demand(packages: frozenset[str], name: str, is_container: bool) -> bool:
    """Return whether the functions that need name compute it if it is missing, and no setter writes it."""
    writers = [item for item in _iterate_writers(packages, name) if is_container or name in item.stored_names]
    if not writers or any(item.is_setter for item in writers):
        return False
    if is_container:
        return any(item.has_condition for item in writers)
    fillers = {item.name for item in writers if item.has_call}
    readers = [item for item in _list_users(packages, name, len(sys.modules)) if name in item.loaded_globals]
    initializing_readers = [
        item for item in readers if item.name in fillers or not fillers.isdisjoint(item.mentioned_names)
    ]
    if not readers:  # It is an attribute.
        return any(item.has_condition for item in writers)
    return len(initializing_readers) == len(readers) and any(item.has_condition for item in readers)


def find_related_names(packages: frozenset[str], names: Iterable[str]) -> set[str]:
    """Return what the functions that write one of names can write along with it."""
    writers = [item for name in names for item in _iterate_writers(packages, name)]
    return {name for item in writers for name in item.mentioned_names if item.can_write(name)}

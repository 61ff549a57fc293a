"""Finds what a function's bytecode uses, and the values that it refers to."""

import builtins
import dis
import marshal
import sys
from contextlib import suppress
from functools import lru_cache
from itertools import takewhile
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from reorder.user_code.user_modules import is_user_code, iterate_code

_GLOBAL_OPERATIONS = frozenset(
    ["LOAD_GLOBAL", "STORE_GLOBAL", "DELETE_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS"]
)
_STANDARD_BUILTINS = frozenset(takewhile("open".__ne__, vars(builtins))).union(
    ["open", "copyright", "credits", "exit", "help", "license", "quit", "get_ipython"]
)
"""The interpreter adds open last. The others belong to site and IPython."""
_FUNCTION_ATTRIBUTES = (
    "__name__",
    "__qualname__",
    "__module__",
    "__doc__",
    "__defaults__",
    "__kwdefaults__",
    "__annotations__",
    "__dict__",
)


class CodeFacts(NamedTuple):
    """Each field covers nested functions and classes too."""

    data: bytes
    names: frozenset[str]
    """Globals, attributes and imported names."""
    global_names: tuple[str, ...]
    strings: tuple[str, ...]
    has_attribute_store: bool


@lru_cache(maxsize=4096)
def analyze_code(code: CodeType, _filename: str) -> CodeFacts:
    """Pass code.co_filename, which the equality of code objects ignores."""
    parts = list(iterate_code(code))
    instructions = [item for part in parts for item in dis.get_instructions(part)]
    constants = [item.argval for item in instructions if item.opname == "LOAD_CONST"]
    items = [item for value in constants for item in (value if isinstance(value, tuple) else [value])]
    return CodeFacts(
        # The format encodes reference counts, which are the same in every fresh copy of equal code.
        marshal.dumps(marshal.loads(marshal.dumps(code))),
        frozenset(name for part in parts for name in part.co_names),
        tuple(dict.fromkeys(item.argval for item in instructions if item.opname in _GLOBAL_OPERATIONS)),
        tuple(item for item in items if isinstance(item, str)),
        any(item.opname == "STORE_ATTR" for item in instructions),
    )


def read_annotations(owner: Any) -> Any:
    """From Python 3.14 on, annotations are evaluated on demand, and may name what does not exist."""
    if sys.version_info >= (3, 14):
        import annotationlib

        with suppress(Exception):
            return owner.__annotations__
        return annotationlib.get_annotations(owner, format=annotationlib.Format.STRING)
    return owner.__annotations__


def _is_added_builtin(name: str) -> bool:
    return name not in _STANDARD_BUILTINS and name in vars(builtins) and not name.startswith("__")


def read_cells(function: FunctionType) -> dict[int, Any]:
    """Return the contents of the cells of the closure, by index."""
    values = {}
    for index, cell in enumerate(function.__closure__ or ()):
        with suppress(ValueError):  # The cell is empty.
            values[index] = cell.cell_contents
    return values


def get_function_state(function: FunctionType, facts: CodeFacts) -> tuple[Any, ...]:
    """Return the attributes, globals, cell contents and used submodules of function.

    cloudpickle's equivalent scans all of sys.modules for the submodules, which is most of a small launch.
    """
    namespace, code = function.__globals__, function.__code__
    global_values = {name: namespace[name] for name in facts.global_names if name in namespace}
    for name in facts.global_names:
        if name not in namespace and _is_added_builtin(name) and is_user_code(function):
            global_values[name] = vars(builtins)[name]
    cell_values = read_cells(function)
    defaults = {
        "__name__": code.co_name,
        "__qualname__": code.co_qualname,
        "__module__": namespace.get("__name__"),
    }
    attributes = {
        name: value
        for name in _FUNCTION_ATTRIBUTES
        if (value := read_annotations(function) if name == "__annotations__" else getattr(function, name))
        and (name not in defaults or value != defaults[name])
    }
    modules = [item for item in (*global_values.values(), *cell_values.values()) if type(item) is ModuleType]
    submodules: list[ModuleType] = []
    while modules:
        package_name = modules.pop().__name__
        for name in sorted(facts.names):
            if (child := sys.modules.get(f"{package_name}.{name}")) and child not in submodules:
                submodules.append(child)
                modules.append(child)
    return attributes, global_values, cell_values, submodules


def copy_function(function: FunctionType) -> FunctionType:
    """Return a shallow copy whose closure variables keep their present values."""
    cells = list(function.__closure__ or ())
    for index, value in read_cells(function).items():
        cells[index] = CellType(value)
    copy = FunctionType(
        function.__code__,
        function.__globals__,
        function.__name__,
        function.__defaults__,
        tuple(cells) or None,
    )
    for name in ("__qualname__", "__module__", "__doc__", "__kwdefaults__", "__dict__"):
        setattr(copy, name, getattr(function, name))
    copy.__annotations__ = read_annotations(function)
    return copy

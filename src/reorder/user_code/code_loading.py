"""Rebuilds the user's modules and functions while a function is unpickled.

Stored array descriptions can name the public functions of this module, so their names must not change.
"""

import builtins
import marshal
import pickle
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache, partial
from importlib import import_module
from importlib.util import spec_from_file_location
from types import CellType, FunctionType, ModuleType
from typing import Any, NoReturn

from reorder.user_code.bytecode_check import has_native_bytecode
from reorder.user_code.class_loading import create_class as create_class
from reorder.user_code.class_loading import set_class_state as set_class_state
from reorder.user_code.computed_names import UnsentGlobal
from reorder.user_code.task_scope import execute_source, get_task_scope, isolate_modules
from reorder.user_code.user_modules import ModuleSource

PYTHON_VERSION = sys.version_info[:2]


def create_module(attributes: dict[str, Any], installed_imports: str) -> ModuleType:
    """Return a module to which the pickle then adds the globals that its function can reach."""
    # Importing a library can have effects that the function relies on, such as adding an xarray accessor.
    _import_available_modules(installed_imports)
    name, scope = attributes["__name__"], get_task_scope()
    if scope is not None and (name in scope.sources or name in scope.rebuilt_modules):
        return scope.rebuilt_modules.get(name) or import_module(name)
    module = ModuleType(name)
    del module.__doc__
    vars(module).update(attributes, __getattr__=partial(_raise_missing_attribute, name))
    if filename := attributes.get("__file__"):  # importlib.resources finds the data of a package with this.
        module.__spec__ = spec_from_file_location(
            name, filename, submodule_search_locations=attributes.get("__path__")
        )
    if scope is not None:
        scope.install_module(module)
    return module


def create_main_namespace(attributes: dict[str, Any]) -> dict[str, Any]:
    if (scope := get_task_scope()) is None:
        return attributes
    vars(scope.main_module).update(attributes)
    return vars(scope.main_module)


@lru_cache(maxsize=1024)
def _import_available_modules(names: str) -> None:
    for name in names.split():
        with suppress(ImportError):
            import_module(name)


def _raise_missing_attribute(module_name: str, name: str) -> NoReturn:
    raise AttributeError(
        f"module {module_name!r} has no attribute {name!r} in this task, which has only the globals that its "
        "function names"
    )


def has_computed_attributes(module: ModuleType) -> bool:
    hook = vars(module).get("__getattr__")
    return hook is not None and getattr(hook, "func", None) is not _raise_missing_attribute


@lru_cache(maxsize=64)
def run_registrations(name: str, package: str | None, source: ModuleSource) -> None:
    """Execute a module for the sake of its decorators. Only the pickles of releases up to 0.3.0 name this."""
    if get_task_scope() is not None:
        execute_source(source, {"__name__": name, "__package__": package, "__file__": source.filename})


def _add_globals(namespace: dict[str, Any], values: dict[str, Any]) -> None:
    """The first pickle of a task that has a global sets it, so that all of the task's code shares it."""
    for name, value in values.items():
        if type(namespace.setdefault(name, value)) is UnsentGlobal:
            namespace[name] = value


def add_script_globals(namespace: dict[str, Any], values: dict[str, Any], unsent_names: bytes) -> None:
    _add_globals(namespace, {name: UnsentGlobal(name) for name in unsent_names.decode().split()} | values)
    if unsent_names and (scope := get_task_scope()) and namespace is vars(scope.main_module):
        scope.install_module(scope.main_module)


def set_module_attributes(attributes: list[tuple[ModuleType, str, Any]], *_later_results: object) -> None:
    for module, name, value in attributes:
        _add_globals(vars(module), {name: value})


def select_last(*values: Any) -> Any:
    return values[-1]


def select_value(value: Any, _module_attributes: None) -> Any:
    return value


_load_code = lru_cache(maxsize=1024)(marshal.loads)
"""Code is immutable, and one object keeps what the interpreter has specialized in earlier tasks."""


def create_cell() -> CellType:
    return CellType()


def create_function(
    code_data: bytes,
    owner: ModuleType | dict[str, Any],
    cells: tuple[CellType, ...] = (),
    python_version: tuple[int, int] | None = None,
) -> FunctionType:
    """Return a function without its state, so that the state can refer to it."""
    if python_version is not None and python_version != PYTHON_VERSION:
        expected, actual = (".".join(map(str, item)) for item in (python_version, PYTHON_VERSION))
        raise RuntimeError(
            f"the function was stored with the bytecode of Python {expected}, which Python {actual} cannot "
            f"run. Start the cluster and the client with Python {expected}, and write the array to a file"
        )
    if python_version is None and not has_native_bytecode(code_data):
        raise RuntimeError(
            "the function was stored with the bytecode of another minor version of Python. Start the cluster "
            "and the client with that version, and write the array to a file"
        )
    code = _load_code(code_data)
    namespace = owner if isinstance(owner, dict) else vars(owner)
    namespace["__builtins__"] = scope.builtins if (scope := get_task_scope()) else builtins
    return FunctionType(code, namespace, None, None, cells or tuple([CellType() for _ in code.co_freevars]))


def set_function_state(function: FunctionType, state: tuple[Any, ...]) -> None:
    """Unpickling the last item of state has imported the submodules and set the attributes that it uses."""
    attributes, global_values, cell_values, _ = state
    _add_globals(function.__globals__, global_values)
    for index, value in cell_values.items():
        (function.__closure__ or ())[index].cell_contents = value
    for name, value in attributes.items():
        setattr(function, name, value)


@lru_cache(maxsize=256)
def load_compiled_function(data: bytes) -> Any:
    """Return one object for all tasks. It has no mutable state, and a new copy would be compiled again."""
    if get_task_scope() is not None and (module := sys.modules.get("numba.core.dispatcher")):
        module.Dispatcher._memo.clear()  # It would return the function with the globals of an earlier launch.
    return load_separately(data)


def load_separately(data: bytes, load: Callable[[bytes], Any] = pickle.loads) -> Any:
    """Unpickle an object that shares no globals with the running task."""
    if (outer_scope := get_task_scope()) is None:
        return load(data)
    with isolate_modules({}) as scope:
        scope.classes = dict.fromkeys(outer_scope.classes, True)
        return load(data)


def create_cached_function(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    """Only the pickles of releases up to 0.3.0 name this."""
    return lru_cache(**parameters)(function)

"""Rebuilds the user's modules and classes while a function is unpickled.

Stored array descriptions can name the public functions of this module, so their names must not change.
"""

import builtins
import marshal
import pickle
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from functools import lru_cache, partial
from importlib import import_module
from importlib.abc import Loader, MetaPathFinder
from importlib.machinery import ModuleSpec
from itertools import takewhile
from types import CellType, FunctionType, ModuleType
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID, _class_setstate, _make_skeleton_class

from reorder.user_code.import_seeds import preserve_global_generators
from reorder.user_code.user_modules import (
    ModuleSource,
    compile_source,
    get_filename,
    is_user_module,
    read_source,
)

_original_classes: WeakSet[type] = WeakSet()
_initial_class_attributes: WeakKeyDictionary[type, set[str]] = WeakKeyDictionary()


class _SourceFinder(MetaPathFinder, Loader):
    def __init__(self, sources: dict[str, ModuleSource]) -> None:
        self.sources = sources
        self.replaced_modules: dict[str, ModuleType | None] = {}

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        if (source := self.sources.get(name)) is None:
            return None
        spec = ModuleSpec(name, self, origin=source.filename or None, is_package=source.is_package)
        spec.has_location = bool(source.filename)
        self.replaced_modules.setdefault(name, None)
        return spec

    def exec_module(self, module: ModuleType) -> None:
        _execute_source(self.sources[module.__name__], vars(module))


def _execute_source(source: ModuleSource, namespace: dict[str, Any]) -> None:
    with preserve_global_generators():
        exec(compile_source(source), namespace)


_active_finders: list[_SourceFinder] = []


def is_task_running() -> bool:
    return bool(_active_finders)


@contextmanager
def isolate_modules(sources: dict[str, ModuleSource]) -> Iterator[None]:
    """Make sources and the modules that are unpickled importable, and remove the user's modules on exit."""
    finder = _SourceFinder(sources)
    for name in sources.keys() & sys.modules.keys() if sources else ():
        finder.replaced_modules[name] = sys.modules.pop(name)
    last_name = next(reversed(sys.modules))
    _active_finders.append(finder)
    sys.meta_path.insert(0, finder)
    try:
        yield
    finally:
        sys.meta_path.remove(finder)
        _active_finders.pop()
        for name, module in finder.replaced_modules.items():
            if module is None:
                sys.modules.pop(name, None)
        if next(reversed(sys.modules)) != last_name:
            # A dictionary keeps its order, so these are the modules that have been imported meanwhile.
            new_names = list(takewhile(last_name.__ne__, reversed(list(sys.modules))))
            for name in filter(is_user_module, new_names):
                del sys.modules[name]
        sys.modules.update({name: module for name, module in finder.replaced_modules.items() if module})


def create_module(attributes: dict[str, Any], installed_imports: str) -> ModuleType:
    """Return a module to which the pickle then adds the globals that its function can reach."""
    # Importing a library can have effects that the function relies on, such as adding an xarray accessor.
    _import_available_modules(installed_imports)
    module = ModuleType(name := attributes["__name__"])
    vars(module).update(attributes, __getattr__=partial(_get_missing_attribute, module, {}))
    if _active_finders:
        _active_finders[-1].replaced_modules.setdefault(name, sys.modules.get(name))
        sys.modules[name] = module
    return module


@lru_cache(maxsize=1024)
def _import_available_modules(names: str) -> None:
    for name in names.split():
        with suppress(ImportError):
            import_module(name)


def _get_missing_attribute(module: ModuleType, namespace: dict[str, Any], name: str) -> Any:
    """Serve a lookup by a computed name from the module's source, which is executed into namespace."""
    if not namespace and not name.startswith("__"):
        sources = _active_finders[-1].sources if _active_finders else {}
        namespace.update(__name__=module.__name__, __package__=module.__package__)
        if (source := sources.get(module.__name__) or read_source(get_filename(module))) is not None:
            namespace["__file__"] = source.filename
            _execute_source(source, namespace)
    if name not in namespace:
        raise AttributeError(f"module {module.__name__!r} has no attribute {name!r}")
    return namespace[name]


@lru_cache(maxsize=64)
def run_registrations(name: str, package: str | None, source: ModuleSource) -> None:
    """Execute a module once in an executor, for the sake of its decorators such as register_accessor."""
    if _active_finders:
        _execute_source(source, {"__name__": name, "__package__": package, "__file__": source.filename})


def set_module_attributes(attributes: list[tuple[ModuleType, str, Any]], *_later_results: None) -> None:
    for module, name, value in attributes:
        setattr(module, name, value)


def select_value(value: Any, _module_attributes: None) -> Any:
    return value


_load_code = lru_cache(maxsize=1024)(marshal.loads)
"""Code is immutable, and one object keeps what the interpreter has specialized in earlier tasks."""


def create_function(code_data: bytes, owner: ModuleType | dict[str, Any]) -> FunctionType:
    """Return a function with empty cells, so that its state can refer to it."""
    code = _load_code(code_data)
    namespace = owner if isinstance(owner, dict) else vars(owner)
    namespace["__builtins__"] = builtins
    return FunctionType(code, namespace, None, None, tuple([CellType() for _ in code.co_freevars]))


def set_function_state(function: FunctionType, state: tuple[Any, ...]) -> None:
    """The last item of state holds the submodules that the function uses, which unpickling has imported."""
    attributes, global_values, cell_values, _ = state
    function.__globals__.update(global_values)
    for index, value in cell_values.items():
        (function.__closure__ or ())[index].cell_contents = value
    for name, value in attributes.items():
        setattr(function, name, value)


@lru_cache(maxsize=256)
def load_compiled_function(data: bytes) -> Any:
    """Return one object for all tasks. It has no mutable state, and a new copy would be compiled again."""
    with isolate_modules({}) if _active_finders else nullcontext():
        return pickle.loads(data)


def create_cached_function(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    return lru_cache(**parameters)(function)


def create_class(*arguments: Any) -> Any:
    """Return the class with the same tracking id if it is alive, and otherwise a class without attributes.

    cloudpickle would create a new class in both cases. The unused one would stay in the __subclasses__ of its
    bases until the next garbage collection.
    """
    _, _, _, _, tracking_id, _ = arguments
    class_object = _DYNAMIC_CLASS_TRACKER_BY_ID.get(tracking_id)
    return _make_skeleton_class(*arguments) if class_object is None else class_object


def protect_class(class_object: type) -> None:
    """Keep unpickling from modifying a class that this process has defined."""
    if class_object not in _initial_class_attributes:
        _original_classes.add(class_object)


def set_class_state(class_object: type, state: Any) -> None:
    """cloudpickle reuses a class that is still alive, so this also removes what an earlier task added."""
    if class_object in _original_classes:
        return
    if (initial_names := _initial_class_attributes.get(class_object)) is not None:
        for name in vars(class_object).keys() - initial_names:
            delattr(class_object, name)
    _class_setstate(class_object, state)
    _initial_class_attributes[class_object] = set(vars(class_object))

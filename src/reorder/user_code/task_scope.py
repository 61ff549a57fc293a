"""The user's modules and classes during one task. All pickles that the task loads share them."""

import builtins
import functools
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from importlib.abc import Loader, MetaPathFinder
from importlib.machinery import ModuleSpec
from itertools import takewhile
from traceback import walk_stack
from types import ModuleType
from typing import Any

from reorder.user_code.import_seeds import preserve_global_generators
from reorder.user_code.user_modules import ModuleSource, compile_source, is_installed_module, is_user_module


class TaskScope(MetaPathFinder, Loader):
    def __init__(self, sources: dict[str, ModuleSource]) -> None:
        self.sources = sources
        self.replaced_modules: dict[str, ModuleType | None] = {}
        self.rebuilt_modules: dict[str, ModuleType] = {}
        self.builtins: Any = builtins
        self.main_module = ModuleType("__main__")
        self.classes: dict[type, bool] = {}
        """The classes that have been reset for this task. The value tells whether one is complete."""
        self.loaded_objects: dict[bytes, Any] = {}
        """By their pickles."""
        self.marker_indices: dict[object, int] = {}
        """As in sentinels.sent_markers."""
        self.client_module_names: set[str] = set()
        """The user's modules that the client has imported. A node's file lacks the client's assignments."""

    def install_module(self, module: ModuleType) -> None:
        self.replaced_modules.setdefault(module.__name__, sys.modules.get(module.__name__))
        sys.modules[module.__name__] = self.rebuilt_modules[module.__name__] = module

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        if (source := self.sources.get(name)) is None:
            if name in self.client_module_names and not _is_imported_by_package():
                raise RuntimeError(
                    f"the function imported the module {name!r} by a computed name, so it was not sent. "
                    f"Write `import {name}` in the function, or pass the module as an argument"
                )
            return None
        spec = ModuleSpec(name, self, origin=source.filename or None, is_package=source.is_package)
        spec.has_location = bool(source.filename)
        self.replaced_modules.setdefault(name, None)
        return spec

    def exec_module(self, module: ModuleType) -> None:
        vars(module)["__builtins__"] = self.builtins
        execute_source(self.sources[module.__name__], vars(module))


def _is_imported_by_package() -> bool:
    """An editable install can be a dependency or a plugin of an installed package."""
    return any(
        (name := frame.f_globals.get("__name__")) == "importlib.metadata"
        or (frame.f_code.co_name == "<module>" and is_installed_module(name))
        for frame, _ in walk_stack(None)
    )


def refuse_imports(names: bytes) -> None:
    """Stored array descriptions can name this function."""
    if scope := get_task_scope():
        scope.client_module_names.update(names.decode().split())


def execute_source(source: ModuleSource, namespace: dict[str, Any]) -> None:
    """Each cache that it defines calls its function through a partial, as cache_entries.fill_cache needs."""
    create_cache = vars(functools)["_lru_cache_wrapper"]
    vars(functools)["_lru_cache_wrapper"] = lambda function, *arguments: create_cache(
        functools.partial(function), *arguments
    )
    try:
        with preserve_global_generators():
            exec(compile_source(source), namespace)
    finally:
        vars(functools)["_lru_cache_wrapper"] = create_cache


_active_scopes: list[TaskScope] = []


def get_task_scope() -> TaskScope | None:
    """Return None outside isolate_modules, as in the client."""
    return _active_scopes[-1] if _active_scopes else None


@contextmanager
def isolate_modules(sources: dict[str, ModuleSource]) -> Iterator[TaskScope]:
    """Make sources and the modules that are unpickled importable, and remove the user's modules on exit."""
    scope = TaskScope(sources)
    for name in sources.keys() & sys.modules.keys() if sources else ():
        scope.replaced_modules[name] = sys.modules.pop(name)
    last_name = next(reversed(sys.modules))
    _active_scopes.append(scope)
    sys.meta_path.insert(0, scope)
    try:
        yield scope
    finally:
        sys.meta_path.remove(scope)
        _active_scopes.pop()
        for name, module in scope.replaced_modules.items():
            if module is None:
                sys.modules.pop(name, None)
        if next(reversed(sys.modules)) != last_name:
            # A dictionary keeps its order, so these are the modules that have been imported meanwhile.
            new_names = list(takewhile(last_name.__ne__, reversed(list(sys.modules))))
            for name in filter(is_user_module, new_names):
                del sys.modules[name]
        sys.modules.update({name: module for name, module in scope.replaced_modules.items() if module})

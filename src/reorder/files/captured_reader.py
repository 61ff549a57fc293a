"""A Zarr store, a codec or the reader of an xarray engine, with its own copies of the user's code.

See journal/decisions/user-readers.md.
"""

import builtins
import importlib
import io
import pickle
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import cached_property, lru_cache, partial
from importlib.util import resolve_name
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID
from numpy.typing import NDArray

from reorder.files.omitted_entries import OmittedArray, verify_entries
from reorder.files.reader_handles import hide_open_files
from reorder.primitives.exceptions import ClassPreservingUnpickler
from reorder.user_code.code_pickling import pickle_with_modules
from reorder.user_code.package_state import PackageState
from reorder.user_code.task_scope import TaskScope, isolate_modules
from reorder.user_code.user_modules import ModuleSource


@contextmanager
def _isolate_classes() -> Iterator[None]:
    """Otherwise all pickles of a class rebuild one object, which has the state of the last."""
    classes = dict(_DYNAMIC_CLASS_TRACKER_BY_ID)
    _DYNAMIC_CLASS_TRACKER_BY_ID.clear()
    try:
        yield
    finally:
        _DYNAMIC_CLASS_TRACKER_BY_ID.clear()
        _DYNAMIC_CLASS_TRACKER_BY_ID.update(classes)


class Definitions(NamedTuple):
    """The user's classes, functions and modules in an object, pickled like the function of a launch."""

    data: bytes
    sources: tuple[tuple[str, ModuleSource], ...]


def pickle_definitions(values: list[Any], omitted: list[OmittedArray] | None = None) -> Definitions:
    owners = [owner for value in values for owner in getattr(value, "__mro__", [value])]
    with hide_open_files((getattr(owner, "__module__", owner.__name__) for owner in owners), omitted):
        data, manifest = pickle_with_modules(values)
    return Definitions(data, tuple(manifest.sources.items()))


class _LoadedDefinitions:
    """A store or codec runs while its modules are not in sys.modules, so this serves its imports."""

    def __init__(self, scope: TaskScope) -> None:
        self.scope = scope
        self.values: list[Any] = []
        self.modules: dict[str, ModuleType] = {}
        self.verified_arrays: set[OmittedArray] = set()
        self._importlib = ModuleType("importlib")
        vars(self._importlib).update(
            __getattr__=partial(getattr, importlib), import_module=self.import_module
        )
        scope.builtins = vars(builtins) | {"__import__": self.execute_import}

    def load_values(self, data: bytes) -> None:
        self.values = pickle.loads(data)
        self.modules = {
            name: sys.modules[name] for name in self.scope.replaced_modules if name in sys.modules
        }
        for module in [*self.modules.values(), self.scope.main_module]:
            for name, value in list(vars(module).items()):
                if value is importlib or value is importlib.import_module:
                    setattr(module, name, self._importlib if value is importlib else self.import_module)

    def _find_module(self, name: str) -> ModuleType | None:
        if self.values and name not in self.modules and name in self.scope.client_module_names:
            self.scope.find_spec(name, None)  # It raises for a module of the client that was not sent.
        return self.modules.get(name)

    def import_module(self, name: str, package: str | None = None) -> ModuleType:
        return self._find_module(resolve_name(name, package)) or importlib.import_module(name, package)

    def execute_import(
        self, name: str, globals: Any = None, locals: Any = None, fromlist: Any = (), level: int = 0
    ) -> ModuleType:
        absolute_name = resolve_name("." * level + name, globals["__package__"]) if level else name
        if self._find_module(absolute_name):
            return self.modules[absolute_name if fromlist else absolute_name.partition(".")[0]]
        module = builtins.__import__(name, globals, locals, fromlist, level)
        return self._importlib if module is importlib else module


@lru_cache(maxsize=32)
def _load_definitions(definitions: Definitions) -> _LoadedDefinitions:
    """The readers of all variables with equal code and globals share the result, and so its caches."""
    with _isolate_classes():
        if PackageState.instance is None:
            loaded = _LoadedDefinitions(TaskScope({}))
            loaded.values = pickle.loads(definitions.data)
            return loaded
        with isolate_modules(dict(definitions.sources)) as scope:
            (loaded := _LoadedDefinitions(scope)).load_values(definitions.data)
            return loaded


class _ObjectUnpickler(ClassPreservingUnpickler):
    values: list[Any]

    def persistent_load(self, index: int) -> Any:
        return self.values[index]


def _load_object(data: bytes, values: list[Any]) -> Any:
    unpickler = _ObjectUnpickler(io.BytesIO(data))
    unpickler.values = values
    return unpickler.load()


class CapturedObject(NamedTuple):
    data: bytes
    """Its persistent ids are indices of definitions."""
    definitions: Definitions
    is_remote: bool
    """Whether data holds a store or a file system."""
    load_pickle: Callable[[bytes], Any] = pickle.loads
    """Its name is outside the allow-list of public_pickles, so that no coordinator stores data."""

    def load_isolated(self) -> Any:
        """The result shares no class with the task's function, or with a reader that has other globals."""
        return _load_object(self.data, _load_definitions(self.definitions).values)


def load_captured_store(store: CapturedObject) -> Any:
    """The client loads each source before a write, while its other threads may pickle classes."""
    if PackageState.instance is None:
        return _load_object(store.data, store.load_pickle(store.definitions.data))
    return store.load_isolated()


@dataclass(frozen=True)
class CapturedReader:
    captured: CapturedObject
    """The reader and its file manager, which may be None."""
    omitted_arrays: tuple[OmittedArray, ...] = ()

    @cached_property
    def _objects(self) -> tuple[Any, _LoadedDefinitions]:
        return self.captured.load_isolated(), _load_definitions(self.captured.definitions)

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        (reader, manager), definitions = self._objects
        with ExitStack() as stack:
            if manager is not None:
                stack.callback(manager.close)
            if PackageState.instance is not None:  # importlib and pickle look in sys.modules.
                scope = stack.enter_context(isolate_modules({}))
                scope.client_module_names = definitions.scope.client_module_names
                for module in definitions.modules.values():
                    scope.install_module(module)
            result = np.asarray(reader[slices])
            modules = definitions.modules | {"__main__": definitions.scope.main_module}
            verify_entries(modules, self.omitted_arrays, definitions.verified_arrays)
            return result

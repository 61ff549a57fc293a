"""A Zarr store, a codec or the reader of an xarray engine, with its own copies of the user's code.

See journal/decisions/user-readers.md.
"""

import builtins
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

from reorder.files.reader_handles import hide_open_files
from reorder.primitives.exceptions import ClassPreservingUnpickler
from reorder.user_code.code_pickling import pickle_with_modules
from reorder.user_code.package_state import PackageState
from reorder.user_code.task_scope import isolate_modules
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


def pickle_definitions(values: list[Any]) -> Definitions:
    owners = [owner for value in values for owner in getattr(value, "__mro__", [value])]
    with hide_open_files(getattr(owner, "__module__", owner.__name__) for owner in owners):
        data, manifest = pickle_with_modules(values)
    return Definitions(data, tuple(manifest.sources.items()))


def _import_captured(
    modules: dict[str, ModuleType],
    name: str,
    globals: Any = None,
    locals: Any = None,
    fromlist: Any = (),
    level: int = 0,
) -> ModuleType:
    """Serves the import statements of a store or codec, whose modules are not in sys.modules."""
    absolute_name = resolve_name("." * level + name, globals["__package__"]) if level else name
    if absolute_name in modules:
        return modules[absolute_name if fromlist else absolute_name.partition(".")[0]]
    return builtins.__import__(name, globals, locals, fromlist, level)


class _LoadedDefinitions(NamedTuple):
    values: list[Any]
    modules: dict[str, ModuleType]
    client_module_names: set[str]


@lru_cache(maxsize=32)
def _load_definitions(definitions: Definitions) -> _LoadedDefinitions:
    """The readers of all variables with equal code and globals share the result, and so its caches."""
    with _isolate_classes():
        if PackageState.instance is None:
            return _LoadedDefinitions(pickle.loads(definitions.data), {}, set())
        with isolate_modules(dict(definitions.sources)) as scope:
            modules: dict[str, ModuleType] = {}
            scope.builtins = vars(builtins) | {"__import__": partial(_import_captured, modules)}
            values = pickle.loads(definitions.data)
            modules.update(
                {name: sys.modules[name] for name in scope.replaced_modules if name in sys.modules}
            )
            return _LoadedDefinitions(values, modules, scope.client_module_names)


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
                scope.client_module_names = definitions.client_module_names
                for module in definitions.modules.values():
                    scope.install_module(module)
            return np.asarray(reader[slices])

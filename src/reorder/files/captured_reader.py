"""A Zarr store or the reader of an xarray engine that has user code, with that code as at its opening."""

import pickle
import sys
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property, lru_cache
from importlib import import_module
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID
from numpy.typing import NDArray

from reorder.primitives.exceptions import load_in_client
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


def _unregister_protocols(module_names: Collection[str]) -> None:
    """fsspec.register_implementation would refuse the new class when one of the modules runs again."""
    registry = getattr(sys.modules.get("fsspec.registry"), "_registry", {})
    for protocol in [name for name, item in registry.items() if item.__module__ in module_names]:
        del registry[protocol]


class ReaderModules(NamedTuple):
    sources: tuple[tuple[str, ModuleSource], ...]
    constants: bytes
    """The pickled result of list_constants."""

    @contextmanager
    def install_modules(self) -> Iterator[None]:
        """Each module runs once for all equal instances."""
        modules, sources = _get_module_cache(self), dict(self.sources)
        with isolate_modules(sources) as scope:
            for module in modules.values():
                scope.install_module(module)
            if not modules:
                _unregister_protocols(sources)
                for module_name, name, value in pickle.loads(self.constants):
                    setattr(import_module(module_name), name, value)
            try:
                yield
            finally:
                modules.update({name: sys.modules[name] for name in sources if name in sys.modules})


@lru_cache(maxsize=64)
def _get_module_cache(_key: ReaderModules) -> dict[str, ModuleType]:
    return {}


class CapturedObject(NamedTuple):
    data: bytes
    modules: ReaderModules
    is_remote: bool
    """Whether data holds a store or a file system."""
    load_pickle: Callable[[bytes], Any] = pickle.loads
    """Its name is outside the allow-list of public_pickles, so that no coordinator stores data."""

    def load_isolated(self) -> Any:
        """The result shares no class or module with the function of the task that reads it."""
        with _isolate_classes(), self.modules.install_modules():
            return self.load_pickle(self.data)


def load_captured_store(store: CapturedObject) -> Any:
    """The client loads each source before a write, while its other threads may use sys.modules."""
    return load_in_client(store.data) if PackageState.instance is None else store.load_isolated()


@dataclass(frozen=True)
class CapturedReader:
    captured: CapturedObject
    """The reader and its file manager, which may be None."""

    @cached_property
    def _objects(self) -> Any:
        return self.captured.load_isolated()

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        reader, manager = self._objects
        with self.captured.modules.install_modules():
            try:
                return np.asarray(reader[slices])
            finally:
                if manager is not None:
                    manager.close()

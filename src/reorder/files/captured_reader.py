"""A Zarr store or the reader of an xarray engine that has user code, captured as a function is."""

import pickle
import sys
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from contextvars import copy_context
from dataclasses import dataclass
from functools import cached_property
from types import ModuleType
from typing import Any

import numpy as np
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID
from numpy.typing import NDArray

from reorder.files.reader_caches import find_cache_names
from reorder.user_code.module_state import reader_cache_names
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


def _load_isolated(
    data: bytes, sources: dict[str, ModuleSource], load_pickle: Callable[[bytes], Any]
) -> tuple[Any, dict[str, ModuleType]]:
    """Return the object in data, and the modules that were created from sources."""
    _unregister_protocols(sources)
    with _isolate_classes(), isolate_modules(sources):
        # A reader keeps its open files and loaded libraries in globals, which each process fills itself.
        (context := copy_context()).run(reader_cache_names.set, find_cache_names(sources.values()))
        value = context.run(load_pickle, data)
        return value, {name: sys.modules[name] for name in sources if name in sys.modules}


def load_captured_store(
    data: bytes, sources: dict[str, ModuleSource], load_pickle: Callable[[bytes], Any]
) -> Any:
    """The arguments are as in CapturedReader."""
    # The client loads each source before a write, while its other threads may use sys.modules.
    is_executor = PackageState.instance is not None
    return _load_isolated(data, sources, load_pickle)[0] if is_executor else load_pickle(data)


@dataclass(frozen=True)
class CapturedReader:
    """Shares no class or module with another reader, or with the function of the task that reads it."""

    data: bytes
    """The pickle of the reader and its file manager, which may be None."""
    sources: dict[str, ModuleSource]
    """Each executor runs them once, because their top level may register codecs or protocols."""
    is_remote: bool
    """Whether data holds a store or a file system."""
    load_pickle: Callable[[bytes], Any] = pickle.loads
    """Its name is outside the allow-list of public_pickles, so that no coordinator stores data."""

    @cached_property
    def _objects(self) -> tuple[Any, Any, dict[str, ModuleType]]:
        (reader, manager), modules = _load_isolated(self.data, self.sources, self.load_pickle)
        return reader, manager, modules

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        reader, manager, modules = self._objects
        with isolate_modules(self.sources) as scope:
            for module in modules.values():
                scope.install_module(module)
            try:
                return np.asarray(reader[slices])
            finally:
                if manager is not None:
                    manager.close()

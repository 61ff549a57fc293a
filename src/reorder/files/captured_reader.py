"""The reader of an xarray engine that has user code, captured as a function is."""

import pickle
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import copy_context
from dataclasses import dataclass
from functools import cached_property
from types import ModuleType
from typing import Any

import numpy as np
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID
from numpy.typing import NDArray

from reorder.user_code.module_state import keeps_unsent_items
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
        with _isolate_classes(), isolate_modules(self.sources):
            # An engine keeps its open files and loaded libraries in globals, which each process fills itself.
            (context := copy_context()).run(keeps_unsent_items.set, True)
            reader, manager = context.run(self.load_pickle, self.data)
            return reader, manager, {name: sys.modules[name] for name in self.sources if name in sys.modules}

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

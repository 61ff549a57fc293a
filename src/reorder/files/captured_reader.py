"""A Zarr store or the reader of an xarray engine, with its own copies of the classes of the script."""

import pickle
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID
from numpy.typing import NDArray

from reorder.primitives.exceptions import load_in_client
from reorder.user_code.package_state import PackageState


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


class CapturedObject(NamedTuple):
    data: bytes
    is_remote: bool
    """Whether data holds a store or a file system."""
    load_pickle: Callable[[bytes], Any] = pickle.loads
    """Its name is outside the allow-list of public_pickles, so that no coordinator stores data."""

    def load_isolated(self) -> Any:
        """The result shares no class of the script with another reader, or with the task's function."""
        with _isolate_classes():
            return self.load_pickle(self.data)


def load_captured_store(store: CapturedObject) -> Any:
    """The client loads each source before a write, while its other threads may pickle classes."""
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
        try:
            return np.asarray(reader[slices])
        finally:
            if manager is not None:
                manager.close()

"""Keeps the garbage collections of the client's background threads from closing NetCDF files.

netCDF-C releases the GIL and is not thread-safe, and CPython collects in any thread that allocates.
"""

import ctypes
import gc
import operator
import sys
import threading
from functools import partial
from itertools import chain, compress, starmap
from typing import Any

MAX_PROMOTED_FILE_COUNT = 128
"""A retained file moves to an older generation, so this many cause a full collection in the main thread."""
_BACKGROUND_THREAD_PREFIX = "reorder-"


def _find_instances(base: type, generation: int) -> list[object]:
    """The steps run without bytecode, so no other thread runs while objects holds its references.

    They would move a finalization, such as the unlocking of a launch, from that thread to this one.
    """
    objects, instances = list[object](), list[object]()
    steps = [
        (objects.extend, chain.from_iterable(map(gc.get_objects, range(generation + 1)))),
        (instances.extend, compress(objects, map(partial(type.__subclasscheck__, base), map(type, objects)))),
        (objects.clear,),
    ]
    list(starmap(operator.call, steps))
    return instances


class _RetainedFiles:
    """The objects that a background collection would have finalized if they were garbage."""

    def __init__(self) -> None:
        self._files: list[object] = []
        self._promoted_count = 0

    def handle_collection(self, phase: str, info: dict[str, int]) -> None:
        if phase != "start" or not (dataset_type := getattr(sys.modules.get("netCDF4"), "Dataset", None)):
            return
        if not threading.current_thread().name.startswith(_BACKGROUND_THREAD_PREFIX):
            self._files = []
            return
        datasets = _find_instances(dataset_type, info["generation"])
        manager_type = getattr(sys.modules.get("xarray.backends"), "CachingFileManager", None)
        managers = _find_instances(manager_type, info["generation"]) if manager_type else []
        if datasets or managers:
            self._files += datasets + managers
            self._promoted_count += len(datasets)
            # Unlike a ctypes callback, PyObject_IsTrue passes a KeyboardInterrupt on to the program.
            ctypes.pythonapi.Py_AddPendingCall(ctypes.pythonapi.PyObject_IsTrue, ctypes.py_object(self))

    def __bool__(self) -> bool:
        """Release the files. This is the pending call, which runs in the main thread and must return 0."""
        self._files = []
        if self._promoted_count >= MAX_PROMOTED_FILE_COUNT:
            self._promoted_count = 0
            gc.collect()
        return False


class _CollectionCallback(threading.local):
    """Calls the handler of the current thread without executing bytecode."""

    handler: Any = _RetainedFiles().handle_collection
    __call__ = property(operator.attrgetter("handler"))


_callback = _CollectionCallback()


def protect_netcdf_files() -> None:
    """Call this before a background thread starts. It lasts until the process exits."""
    if threading.current_thread() is threading.main_thread():
        # CPython would discard a KeyboardInterrupt that is raised in a handler with bytecode.
        _callback.handler = operator.is_
    if _callback not in gc.callbacks:
        gc.callbacks.append(_callback)

"""Keeps the garbage collections of the client's background threads from closing NetCDF files.

netCDF-C releases the GIL and is not thread-safe, and CPython collects in any thread that allocates.
"""

import ctypes
import gc
import operator
import sys
import threading
from typing import Any

MAX_PROMOTED_FILE_COUNT = 128
"""A retained file moves to an older generation, so this many cause a full collection in the main thread."""
_BACKGROUND_THREAD_PREFIX = "reorder-"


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
        manager_type = getattr(sys.modules.get("xarray.backends"), "CachingFileManager", dataset_type)
        file_types = {dataset_type, manager_type, *dataset_type.__subclasses__()}
        generations = map(gc.get_objects, range(info["generation"] + 1))
        if files := [item for items in generations for item in items if type(item) in file_types]:
            self._files += files
            self._promoted_count += sum(type(item) is dataset_type for item in files)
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

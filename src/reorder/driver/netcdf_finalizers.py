"""Keeps the garbage collections of the client's background threads from closing NetCDF files.

netCDF-C releases the GIL and is not thread-safe, and CPython collects in any thread that allocates.
"""

import gc
import operator
import sys
import threading
from collections.abc import Callable
from itertools import chain, compress, starmap
from typing import Any

MAX_PROMOTED_FILE_COUNT = 128
"""A retained file moves to an older generation, so this many open ones cause a full collection."""

BACKGROUND_THREAD_PREFIXES = ("reorder-", "fsspecIO", "zarr_")
"""The threads of fsspec and Zarr also serve the checkpoint and scratch threads."""

_retained: dict[str, Any] = {}
"""The key "start" has the retained files. A collection in a user's thread overwrites them with its info."""
_promoted_ids: set[int] = set()


def _is_background_thread() -> bool:
    return threading.current_thread().name.startswith(BACKGROUND_THREAD_PREFIXES)


class _PostponedCall:
    """A reference cycle, so the next collection finalizes it."""

    def __init__(self, function: Callable[[], object]) -> None:
        self._function, self._cycle = function, self

    def __del__(self) -> None:
        call_in_user_thread(self._function)


def call_in_user_thread(function: Callable[[], object]) -> None:
    """Call function now, or from a background thread at the next collection in a user's thread."""
    if _is_background_thread():
        _PostponedCall(function)
    else:
        function()


def _handle_collection(phase: str, info: dict[str, int]) -> None:
    """Retain the datasets and xarray's file managers in the generations that a background thread collects."""
    if not _is_background_thread():
        _retained[phase] = info
        return
    if not (dataset_type := getattr(sys.modules.get("netCDF4"), "Dataset", None)):
        return
    if type(files := _retained.get("start")) is not list:
        files = _retained["start"] = []
    if phase == "stop":
        datasets = (file for file in files if isinstance(file, dataset_type))
        _promoted_ids.update(map(id, filter(dataset_type.isopen, datasets)))
        return
    types = [dataset_type, getattr(sys.modules.get("xarray.backends"), "CachingFileManager", dataset_type)]
    for base in types:
        types += type.__subclasses__(base)
    get_id = object.__hash__  # Unique to an address. Unlike id, it runs no audit hook.
    objects, type_ids = list[object](), set(map(get_id, types))
    steps: list[tuple[Any, ...]] = []
    # An audit hook of get_objects can switch threads, so objects is then empty, and new ones are listed last.
    for generation in reversed(range(info["generation"] + 1)):
        steps += [
            (objects.extend, chain.from_iterable(map(gc.get_objects, [generation]))),
            (files.extend, compress(objects, map(type_ids.__contains__, map(get_id, map(type, objects))))),
            (objects.clear,),
        ]
    # No thread switch may occur from here to the collection, and CPython checks for one after each call, but
    # not after an unpacking. Another thread could drop a new file, or an object whose finalizer it relies on.
    _ = [*starmap(operator.call, steps)]


class _CollectionCallback(threading.local):
    """Calls the handler of the current thread without executing bytecode."""

    handler: Any = staticmethod(_handle_collection)
    __call__ = property(operator.attrgetter("handler"))


_callback = _CollectionCallback()


def protect_netcdf_files() -> None:
    """Call this before a background thread starts. It lasts until the process exits."""
    if threading.current_thread() is threading.main_thread():
        # CPython would discard a KeyboardInterrupt that is raised in a handler with bytecode.
        _callback.handler = _retained.__setitem__
    if _callback not in gc.callbacks:
        gc.callbacks.append(_callback)


def collect_promoted_files() -> None:
    """Close the unreachable files that background collections have skipped, if there may be many."""
    if len(_promoted_ids) >= MAX_PROMOTED_FILE_COUNT and not _is_background_thread():
        gc.collect()
        _promoted_ids.clear()

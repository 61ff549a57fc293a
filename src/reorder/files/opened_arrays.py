"""Keeps the version that each Zarr array of a dataset had at its opening, until the variable is chunked."""

import weakref
from collections.abc import Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from typing import Any

import zarr
from zarr.storage import FsspecStore, LocalStore, ObjectStore

from reorder.files.object_store.clients import make_client
from reorder.files.object_store.event_loop import MAX_CONCURRENT_REQUESTS, wait_for
from reorder.files.object_store.snapshots import ObjectSnapshot, wait_for_next_second
from reorder.files.posix.fingerprints import combine_clock_waits, has_network_mounts
from reorder.files.zarr_keys import is_at_or_below
from reorder.files.zarr_opening import check_decoding_attributes, is_readable_by_tasks, make_source
from reorder.files.zarr_source import ZarrSource

MAX_EXAMINED_CHUNKS = 20_000
"""Of a dataset that may never be chunked. It is opened so in order to select from a very large archive."""
_opened_sources: dict[int, ZarrSource | Exception] = {}
"""By the id of a live array. An attribute of the array would be pickled with it."""
_opening_times: dict[int, tuple[str, float]] = {}
"""Likewise, the URL of each remote array that was not listed, and the time of its server."""


def record_sources(arrays: Sequence[zarr.Array[Any]], is_chunked: bool) -> None:
    """An error is kept for get_opened_source, because the array may never be read."""
    if not is_chunked and sum(array.nchunks for array in arrays) > MAX_EXAMINED_CHUNKS:
        _record_opening_times([item for item in arrays if isinstance(item.store, FsspecStore | ObjectStore)])
        # The version of an array on a local disk is only a time.
        arrays = [] if has_network_mounts() else [item for item in arrays if type(item.store) is LocalStore]
    with combine_clock_waits(), ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as pool:
        for array in arrays:
            if id(array) in _opened_sources or not is_readable_by_tasks(array):
                continue
            if isinstance(array.store, FsspecStore | ObjectStore):
                pool.submit(_record_source, array)
            else:
                _record_source(array)


def _record_opening_times(arrays: Sequence[zarr.Array[Any]]) -> None:
    """arrays have one store."""
    if not arrays:
        return
    client, server_time = make_client(arrays[0].store), None
    name = ".zarray" if arrays[0].metadata.zarr_format == 2 else "zarr.json"
    with suppress(OSError):
        server_time = wait_for(client.read_server_time(f"{arrays[0].path}/{name}"))
    if server_time is not None:
        wait_for_next_second()
        for array in arrays:
            weakref.finalize(array, _opening_times.pop, id(array), None)
            _opening_times.setdefault(id(array), (client.get_url(array.path), server_time))


def _record_source(array: zarr.Array[Any]) -> None:
    weakref.finalize(array, _opened_sources.pop, id(array), None)
    try:
        _opened_sources[id(array)] = get_opened_source(array)
    except Exception as error:
        _opened_sources[id(array)] = error.with_traceback(None)


def get_opened_source(array: zarr.Array[Any]) -> ZarrSource:
    """Return the recorded source of array, or else one of its present contents."""
    if isinstance(source := _opened_sources.get(id(array)), Exception):
        raise source
    if source is None:
        source = make_source(array)
        check_decoding_attributes(array)
        if (opening := _opening_times.get(id(array))) and isinstance(source.snapshot, ObjectSnapshot):
            source = replace(source, snapshot=replace(source.snapshot, opening_time=opening[1]))
    return source


def forget_sources(changed_paths: Collection[str]) -> None:
    """Call this before this program updates files in place. As in xarray, a lazy variable sees that."""
    for key, source in list(_opened_sources.items()):
        if isinstance(source, ZarrSource) and any(
            is_at_or_below(path, source.path) for path in changed_paths
        ):
            _opened_sources.pop(key, None)
    for key, (url, _) in list(_opening_times.items()):
        if any(is_at_or_below(path, url) for path in changed_paths):
            _opening_times.pop(key, None)

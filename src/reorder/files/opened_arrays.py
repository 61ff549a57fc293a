"""Gives each Zarr array of a dataset one source, however often and however late its variable is chunked."""

import os
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import starmap
from typing import Any, NamedTuple, Self
from weakref import WeakSet

import zarr
from zarr.storage import FsspecStore, LocalStore, ObjectStore, ZipStore

from reorder.errors import SourceChangedError
from reorder.files.locations import resolve_location
from reorder.files.object_store.clients import make_client
from reorder.files.object_store.event_loop import MAX_CONCURRENT_REQUESTS
from reorder.files.posix.fingerprints import combine_clock_waits, is_network_path
from reorder.files.zarr_keys import is_at_or_below
from reorder.files.zarr_opening import (
    check_decoding_attributes,
    is_readable_by_tasks,
    make_source,
    read_server_time,
)
from reorder.files.zarr_source import ZarrSource

_OPENING_ATTRIBUTE = "_reorder_opening"


class Label(NamedTuple):
    """An index coordinate, which the client has loaded at the opening."""

    array: zarr.Array[Any]
    is_unchanged: Callable[[], bool]


class _Opening:
    """An attribute of an array. The copies of the array share it, and a pickle omits it."""

    source: ZarrSource | Exception | None = None
    path = ""
    """The name by which a write knows the array. The source of an Icechunk session has another."""
    array_count = 1
    """Of its dataset."""
    server_time: int | None = None
    """Of an opening that has left the source for later."""
    other_axes: Sequence[tuple[zarr.Array[Any], int]] = ()
    """Likewise, an array and its axis for each dimension of the dataset that this array lacks."""
    labels: Sequence[tuple[str, Label]] = ()
    """Likewise, with their paths. A source that is recorded later must not pair them with newer values."""

    def __deepcopy__(self, memo: Any) -> Self:
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        return tuple, ()


_openings: WeakSet[_Opening] = WeakSet()


def _get_opening(array: zarr.Array[Any]) -> _Opening:
    if not isinstance(opening := vars(array).get(_OPENING_ATTRIBUTE), _Opening):
        opening = vars(array)[_OPENING_ATTRIBUTE] = _Opening()
        _openings.add(opening)
    return opening


def record_sources(arrays: Sequence[zarr.Array[Any]], is_chunked: bool) -> None:
    """A dataset is opened without chunks to select from a large archive, so no server is asked to list it."""
    server_times: dict[int, int | None] = {}
    with combine_clock_waits(), ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as pool:
        for array in arrays:
            if (opening := _get_opening(array)).source is not None or (opening.path and not is_chunked):
                continue
            opening.array_count = len(arrays)
            if not (is_chunked or _is_local(array.store)):
                if id(array.store) not in server_times:
                    server_times[id(array.store)] = read_server_time(array)
                opening.path, opening.server_time = _get_path(array), server_times[id(array.store)]
                continue
            if not is_readable_by_tasks(array):
                continue
            if isinstance(array.store, FsspecStore | ObjectStore):
                pool.submit(_record_source, array)
            else:
                _record_source(array)


def record_labels(
    array: zarr.Array[Any], labels: Sequence[Label], other_axes: Sequence[tuple[zarr.Array[Any], int]]
) -> None:
    if (opening := _get_opening(array)).path and opening.source is None:
        opening.other_axes = other_axes
        opening.labels = [(_get_path(label.array), label) for label in labels]


def _is_local(store: Any) -> bool:
    return isinstance(store, ZipStore) or (type(store) is LocalStore and not is_network_path(str(store.root)))


def _record_source(array: zarr.Array[Any]) -> None:
    """An error is kept for get_opened_source, because the array may never be read."""
    try:
        get_opened_source(array)
    except Exception as error:
        _get_opening(array).source = error.with_traceback(None)


def _get_path(array: zarr.Array[Any]) -> str:
    location = resolve_location(array.store)[0]
    if isinstance(location, str):
        return os.path.realpath(os.path.join(location, array.path))
    return make_client(location).get_url(array.path)


def _has_grown(array: zarr.Array[Any], axis: int) -> bool:
    with suppress(FileNotFoundError, IndexError, ValueError):
        current = zarr.open_array(array.store_path, mode="r", zarr_format=array.metadata.zarr_format)
        return current.shape[axis] > array.shape[axis]
    return False


def get_opened_source(array: zarr.Array[Any]) -> ZarrSource:
    """Return the recorded source of array, or else record one of its present contents."""
    if isinstance(source := (opening := _get_opening(array)).source, Exception):
        raise source
    if source is None:
        # An append of xarray rewrites the variables without its dimension, so their times prove nothing.
        is_appended = opening.server_time is not None and any(starmap(_has_grown, opening.other_axes))
        source = make_source(
            array, opening_time=None if is_appended else opening.server_time, array_count=opening.array_count
        )
        check_decoding_attributes(array)
        for path, label in opening.labels:
            if not label.is_unchanged():
                raise SourceChangedError(f"{path} was modified after it was opened; open it again")
        opening.source, opening.path = source, _get_path(array)
    return source


def forget_sources(changed_paths: Collection[str]) -> None:
    """Call this before this program updates files in place. As in xarray, a lazy variable sees that."""
    for opening in list(_openings):
        if opening.path and any(is_at_or_below(path, opening.path) for path in changed_paths):
            opening.source = opening.server_time = None
        opening.labels = [
            item
            for item in opening.labels
            if not any(is_at_or_below(path, item[0]) for path in changed_paths)
        ]

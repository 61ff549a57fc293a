"""Stores Dask arrays in staged files. Only the client can check what an assignment reads and writes."""

# mypy: allow-untyped-calls, allow-subclassing-any

import io
import os
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

import cloudpickle
import dask
import dask.array
import dask.threaded
import numpy as np
import psutil
import zarr
from dask.array.core import slices_from_chunks
from dask.base import compute, get_scheduler
from dask.local import get_sync

from reorder.files.locations import resolve_location
from reorder.files.object_store.clients import make_client
from reorder.files.zarr_keys import is_at_or_below

MAX_BATCH_BYTES = 512 << 20
"""Per computation whose blocks Dask's workers return to the client."""


def store_dask_arrays(writes: Sequence[Any], options: dict[str, Any], allows_workers: bool) -> None:
    """Perform each storing.ArrayWrite. allows_workers says that other processes may assign to the targets."""
    arrays, targets, regions = map(list, zip(*writes, strict=True))
    scheduler = get_scheduler(scheduler=options.get("scheduler"), collections=arrays)
    if allows_workers or scheduler in (dask.threaded.get, get_sync):
        options = {"lock": None, **options}
        dask.array.store(arrays, targets, regions=regions, **options)
        return
    options = {key: value for key, value in options.items() if key != "lock"}
    for write in writes:
        blocks, keys = write.array.to_delayed().ravel(), slices_from_chunks(write.array.chunks)
        block_bytes = int(np.prod(write.array.chunksize)) * write.array.itemsize
        batch_length = max(1, MAX_BATCH_BYTES // max(1, block_bytes))
        for index in range(0, len(blocks), batch_length):
            batch = slice(index, index + batch_length)
            for key, values in zip(keys[batch], compute(*blocks[batch], **options), strict=True):
                parts = zip(write.get_starts(), key, strict=True)
                key = tuple(slice(start + part.start, start + part.stop) for start, part in parts)
                if np.size(values):
                    write.target[key or ...] = np.asanyarray(values)


class _PathFinder(cloudpickle.Pickler):
    """Passes the paths and URLs in an object graph to a function."""

    def __init__(self, add_path: Callable[[str], None]) -> None:
        super().__init__(io.BytesIO())
        self._add_path = add_path

    def persistent_id(self, value: Any) -> Any:
        """A result other than None ends the traversal at value."""
        if isinstance(value, zarr.Array):
            location, path = resolve_location(value.store_path)
            self._add_path(
                f"{location}/{path}" if isinstance(location, str) else make_client(location).get_url(path)
            )
        elif isinstance(value, str | os.PathLike):
            self._add_path(os.fsdecode(value))
        elif not isinstance(value, bytes) and not (
            isinstance(value, np.ndarray) and not value.dtype.hasobject
        ):
            return None
        return 0

    def reducer_override(self, value: Any) -> Any:
        if (result := super().reducer_override(value)) is not NotImplemented or callable(value):
            return result
        with suppress(Exception):
            return NotImplemented if type(value) in self.dispatch_table else value.__reduce_ex__(self.proto)
        return object, ()  # An open file or a lock. An open file keeps its contents when it is replaced.


def load_if_dependent(array: Any, replaced_paths: Sequence[str]) -> Any:
    """Return array, in memory if its graph names a file that is at or below one of replaced_paths."""
    names: set[str] = set()
    _PathFinder(names.add).dump(array.dask.cull_layers(array.__dask_layers__()))
    paths = {
        name if "://" in name else os.path.realpath(os.path.expanduser(name))
        for name in (name.removeprefix("file://") for name in names if name and "\0" not in name)
    }
    if not any(is_at_or_below(path.rstrip("/"), replaced) for path in paths for replaced in replaced_paths):
        return array
    if array.nbytes > psutil.virtual_memory().available // 4:
        raise ValueError(
            f"a Dask array with nbytes={array.nbytes} reads one of {replaced_paths}, which compute=False "
            "would replace first; pass compute=True"
        )
    return dask.array.from_array(np.asarray(array), array.chunks, name=False)

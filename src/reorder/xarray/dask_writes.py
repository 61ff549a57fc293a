"""Stores Dask arrays in staged files. Only the client can check what an assignment reads and writes."""

# mypy: allow-untyped-calls, allow-subclassing-any

import io
import os
import sys
import time
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from fnmatch import fnmatch
from functools import partial
from itertools import takewhile
from operator import getitem
from types import FunctionType
from typing import Any
from weakref import WeakValueDictionary

import cloudpickle
import dask
import dask.array
import dask.threaded
import numpy as np
import psutil
import zarr
from dask.array.core import slices_from_chunks
from dask.base import compute, get_scheduler
from dask.core import istask
from dask.highlevelgraph import HighLevelGraph
from dask.local import get_sync

from reorder.files.locations import resolve_location
from reorder.files.object_store.clients import make_client
from reorder.files.zarr_keys import is_at_or_below
from reorder.user_code.purity import is_deterministic

MAX_WAITING_BLOCKS = 8
"""Per worker of dask.distributed, the finished blocks that the client has not yet written."""

_POLL_SECONDS = 0.02

_KNOWN_PACKAGES = {
    *(sys.stdlib_module_names - {"glob", "posixpath"}),
    *("affine", "bottleneck", "cfgrib", "cftime", "cloudpickle", "cytoolz", "dask", "distributed", "flox"),
    *("fsspec", "gcsfs", "h5netcdf", "h5py", "icechunk", "netCDF4", "numbagg", "numcodecs", "numpy"),
    *("obstore", "pandas", "rasterio", "reorder", "rioxarray", "s3fs", "scipy", "toolz", "xarray", "zarr"),
}
"""Their functions and classes open only the paths that a graph passes to them, or paths below those."""

_TEMPLATE_ERRORS = (ArithmeticError, AssertionError, NotImplementedError, ValueError)
"""The tasks of a template raise these on purpose. Another error may not recur once the target is replaced."""

_loaded_values: WeakValueDictionary[int, Any] = WeakValueDictionary()
"""By id, the NumPy arrays that pending writes hold in place of Dask graphs."""


def store_dask_arrays(writes: Sequence[Any], options: dict[str, Any], allows_workers: bool) -> None:
    """Perform each storing.ArrayWrite. allows_workers says that other processes may assign to the targets."""
    arrays, targets, regions = map(list, zip(*writes, strict=True))
    scheduler = get_scheduler(scheduler=options.get("scheduler"), collections=arrays)
    options = {"lock": None, **options}
    if allows_workers or scheduler in (dask.threaded.get, get_sync):
        dask.array.store(arrays, targets, regions=regions, **options)
    elif hasattr(client := getattr(scheduler, "__self__", None), "futures_of"):
        _stream_blocks(client, writes)
    elif _fits_in_memory(sum(array.nbytes for array in arrays)):
        del options["lock"]
        for write, values in zip(writes, compute(*arrays, **options), strict=True):
            _assign_block(write, [slice(0, length) for length in write.array.shape], values)
    else:
        options["scheduler"] = "threads"
        dask.array.store(arrays, targets, regions=regions, **options)


def _fits_in_memory(byte_count: int) -> bool:
    return byte_count <= psutil.virtual_memory().available // 4


def _assign_block(write: Any, slices: Sequence[slice], values: Any) -> None:
    """Assign values, which Dask computed for write.array[slices]. Axes of length 1 may differ."""
    values, shape = np.asanyarray(values), tuple(part.stop - part.start for part in slices)
    if 0 in shape and not values.size:
        return
    if [length for length in values.shape if length != 1] != [length for length in shape if length != 1]:
        raise ValueError(f"Dask computed values with shape={values.shape} for chunks with shape={shape}")
    parts = zip(write.get_starts(), slices, strict=True)
    key = tuple(slice(start + part.start, start + part.stop) for start, part in parts)
    write.target[key or ...] = values.reshape(shape)


def _wait_for_client(block: Any, key_prefix: str) -> Any:
    """Occupy this thread of a worker while the client is behind, so that the worker does not fill up."""
    held_blocks = sys.modules["distributed"].get_worker().data
    while (
        sum(type(key) is tuple and str(key[0]).startswith(key_prefix) for key in list(held_blocks))
        > MAX_WAITING_BLOCKS
    ):
        time.sleep(_POLL_SECONDS)
    return block


def _stream_blocks(client: Any, writes: Sequence[Any]) -> None:
    """Compute all arrays as one graph, and assign each block as it completes."""
    prefix = f"write-{uuid.uuid4().hex}"
    arrays, graph, positions = [write.array for write in writes], dict[Any, Any](), {}
    for number, (write, array) in enumerate(zip(writes, arrays, strict=True)):
        for index, slices in zip(np.ndindex(array.numblocks), slices_from_chunks(array.chunks), strict=True):
            key = (prefix, number, *index)
            graph[key] = (partial(_wait_for_client, key_prefix=prefix), (array.name, *index))
            positions[key] = write, slices
    merged_graph = HighLevelGraph.from_collections(prefix, graph, arrays)
    futures = client.get(arrays[0].__dask_optimize__(merged_graph, list(graph)), list(graph), sync=False)
    try:
        for future in sys.modules["distributed"].as_completed(futures, loop=client.loop):
            _assign_block(*positions[future.key], future.result())
            future.release()
    finally:
        for future in futures:
            future.release()


class _PathFinder(cloudpickle.Pickler):
    """Passes the paths and URLs in an object graph to a function."""

    def __init__(self, add_path: Callable[[str], None]) -> None:
        super().__init__(io.BytesIO())
        self._add_path = add_path
        self.user_code: dict[int, object] = {}

    def persistent_id(self, value: Any) -> Any:
        """A result other than None ends the traversal at value."""
        if isinstance(value, FunctionType | type):
            is_known = str(value.__module__).partition(".")[0] in _KNOWN_PACKAGES
            self.user_code.update({} if is_known else {id(value): value})
        if isinstance(value, zarr.Array):
            location, path = resolve_location(value.store_path)
            self._add_path(
                f"{location}/{path}" if isinstance(location, str) else make_client(location).get_url(path)
            )
        elif isinstance(value, str | os.PathLike):
            name = os.fsdecode(value)
            self._add_path(f"./{name}" if name.isidentifier() and not isinstance(value, str) else name)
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


def _may_lead_to(prefix: str, path: str) -> bool:
    """Return whether prefix, which may be a glob pattern, matches path or a directory above or below it."""
    patterns = takewhile(lambda part: "**" not in part, prefix.split("/"))
    is_pattern = not set(prefix).isdisjoint("*?[")
    return is_at_or_below(path, prefix) or (is_pattern and all(map(fnmatch, path.split("/"), patterns)))


def _iterate_delayed_calls(graph: HighLevelGraph) -> Iterator[tuple[Any, Any, bool]]:
    """Yield each task of dask.delayed, its function, and whether it takes the result of another task."""
    for name, layer in graph.layers.items():
        for key, task in layer.items() if layer.is_materialized() else ():
            # The key of a block is a tuple.
            if isinstance(key, str):
                function = task[0] if istask(task) and type(task) is tuple else getattr(task, "func", None)
                if function not in (None, getattr, getitem):
                    yield task, function, bool(graph.dependencies[name] or getattr(task, "dependencies", ()))


def _inspect_graph(array: Any, replaced_paths: Sequence[str]) -> tuple[bool, bool]:
    """Return whether the graph names a file at or below replaced_paths, and whether it may compute a path."""
    names, graph = set[str](), array.dask.cull_layers(array.__dask_layers__())
    (finder := _PathFinder(names.add)).dump(graph)
    paths = {
        name: (name if "://" in name else os.path.realpath(os.path.expanduser(name))).rstrip("/")
        for name in (name.removeprefix("file://") for name in names if name and "\0" not in name)
    }
    is_named = any(is_at_or_below(path, item) for path in paths.values() for item in replaced_paths)
    calls, arguments = list(_iterate_delayed_calls(graph)), set[str]()
    _PathFinder(arguments.add).dump([task for task, _, _ in calls])
    # "/" and "." are also the name of a group and separators, and "output" that of an attribute of a layer.
    prefixes = [
        path
        for name, path in paths.items()
        if name.strip("./") and (name in arguments or not name.isidentifier())
    ]
    # The result of another task may be a path.
    consumers = [function for _, function, has_dependencies in calls if has_dependencies]
    return is_named, (
        any(_may_lead_to(prefix, item) for prefix in prefixes for item in replaced_paths)
        or not all(map(is_deterministic, [*finder.user_code.values(), *consumers]))
    )


def _load_arrays(arrays: Mapping[int, Any]) -> dict[int, Any]:
    """Compute arrays as one graph, so that a task that they share runs once."""
    loaded = {}
    for (index, array), result in zip(arrays.items(), compute(*arrays.values()), strict=True):
        values = np.asarray(result)
        # from_array would copy values, and the copy would not count in _loaded_values.
        name = f"loaded-{uuid.uuid4().hex}"
        blocks = zip(np.ndindex(array.numblocks), slices_from_chunks(array.chunks), strict=True)
        graph = {(name, *position): values[(*slices, ...)] for position, slices in blocks}
        _loaded_values.update({id(block): block for block in graph.values()})
        loaded[index] = dask.array.Array(graph, name, array.chunks, dtype=values.dtype)
    return loaded


def load_if_dependent(arrays: Mapping[int, Any], replaced_paths: Sequence[str]) -> dict[int, Any]:
    """Return, in memory, those of arrays that may read a file at or below one of replaced_paths."""
    findings = {index: _inspect_graph(array, replaced_paths) for index, array in arrays.items()}
    readers = {index: arrays[index] for index, (is_named, _) in findings.items() if is_named}
    candidates = {index: arrays[index] for index, finding in findings.items() if any(finding)}
    if not candidates:
        return {}
    byte_count = sum(array.nbytes for array in candidates.values())
    has_only_readers = len(candidates) == len(readers)
    loaded_bytes = 0 if has_only_readers else sum(values.nbytes for values in _loaded_values.values())
    if not _fits_in_memory(byte_count + loaded_bytes):
        raise ValueError(
            f"Dask arrays with nbytes={byte_count} may read one of {replaced_paths}, which compute=False "
            "would replace first; pass compute=True, or remove the target first if they do not read it"
        )
    if not has_only_readers:
        with suppress(*_TEMPLATE_ERRORS):
            return _load_arrays(candidates)
    return _load_arrays(readers)

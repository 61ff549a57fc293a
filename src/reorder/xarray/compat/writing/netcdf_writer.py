"""to_netcdf and save_mfdataset: xarray writes staged files, which are published once all are complete."""

import os
import shutil
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from xarray.backends import writers

from reorder.array.core.array import Array
from reorder.durability import sync_path
from reorder.errors import SourceChangedError
from reorder.files.guarded_file import GuardedFile
from reorder.files.hdf5_chunks import has_known_filters
from reorder.files.library_imports import import_library
from reorder.files.locations import is_remote_url, resolve_path
from reorder.files.netcdf_sinks import VariableWrite, write_variables
from reorder.files.posix.filesystem import exclude_hdf5_writers
from reorder.files.posix.staging import Attempt, begin_attempt, publish_files
from reorder.files.sessions import WriteBarrier
from reorder.primitives.contexts import contextmanager
from reorder.xarray.compat.patching import Original
from reorder.xarray.compat.replaced_files import invalidate_managers
from reorder.xarray.compat.writing.encoding import describe_decoding
from reorder.xarray.compat.writing.groups import Tree, copy_arrays, get_sessions, list_unchunked_paths
from reorder.xarray.compat.writing.netcdf_updates import prepare_update
from reorder.xarray.compat.writing.update_checks import hash_labels
from reorder.xarray.storing import (
    ArrayWrite,
    PendingWrite,
    detach_from_files,
    handle_writes,
    write_handler,
    write_through_client,
)

MIN_TASK_WRITE_BYTES = 1 << 20
"""A smaller variable passes through the client."""

_ENGINE_MODULES = {"netcdf4": "netCDF4", "h5netcdf": "h5py", "scipy": "scipy.io"}
_CHUNKED_ENCODINGS = ("chunksizes", "zlib", "compression", "fletcher32")


class NetcdfWrite(NamedTuple):
    write: Callable[..., Any]
    """xarray's implementation of data.to_netcdf."""
    data: Tree
    path: Any
    options: dict[str, Any]


@dataclass(frozen=True)
class TaskWriteCollector:
    """Adds the variables that tasks can write to task_writes, and writes the others."""

    attempt: Attempt
    task_writes: dict[Attempt, list[VariableWrite]]

    def __call__(self, writes: list[ArrayWrite]) -> None:
        other_writes = []
        for write in writes:
            if (variable_path := _find_variable_path(write)) is None:
                other_writes.append(write)
            else:
                self.task_writes.setdefault(self.attempt, []).append(
                    VariableWrite(write.array, variable_path)
                )
        write_through_client(other_writes)


def _is_large_array(array: Any) -> bool:
    return isinstance(array, Array) and array.dtype.kind in "iuf" and array.nbytes >= MIN_TASK_WRITE_BYTES


def _find_variable_path(write: ArrayWrite) -> str | None:
    """Return the path of the target in its file, if tasks can write it."""
    if (
        not _is_large_array(write.array)
        or write.region
        or type(write.target).__name__ != "NetCDF4ArrayWrapper"
    ):
        return None
    with write.target.datastore.lock:
        variable = write.target.get_array(needs_lock=False)
        is_rounded = variable.quantization() or "least_significant_digit" in variable.ncattrs()
        is_covered = all(
            len(dimension) == length or (dimension.isunlimited() and len(dimension) < length)
            for dimension, length in zip(variable.get_dims(), write.array.shape, strict=True)
        )
        if is_rounded or not is_covered or not has_known_filters(variable.filters(), variable.datatype):
            return None
        return str(os.path.join(variable.group().path, variable.name))


def create_variable(
    original: Original, store: Any, name: Any, variable: Any, /, *args: Any, **options: Any
) -> Any:
    """Do not have HDF5 fill a variable without chunks that tasks are about to write."""
    if (
        not isinstance(write_handler.get(), TaskWriteCollector)
        or not _is_large_array(variable._data)
        or not store.format.startswith("NETCDF4")
        or any(map(variable.encoding.get, _CHUNKED_ENCODINGS))
        or any(
            dim not in store.ds.dimensions or store.ds.dimensions[dim].isunlimited() for dim in variable.dims
        )
    ):
        return original(store, name, variable, *args, **options)
    store.ds.set_fill_off()
    try:
        return original(store, name, variable, *args, **options)
    finally:
        store.ds.set_fill_on()


def create_filled_variable(
    original: Original, store: Any, name: Any, variable: Any, /, *args: Any, **options: Any
) -> Any:
    """SciPy would publish an unwritten variable with uninitialized memory, or without its records."""
    is_new = name not in store.ds.variables
    target, data = original(store, name, variable, *args, **options)
    if is_new and write_handler.get() is not None and variable.chunks is not None:
        fill_value = variable.attrs.get("_FillValue", np.zeros((), variable.dtype))
        target[...] = np.broadcast_to(np.asarray(fill_value, variable.dtype).reshape(()), variable.shape)
    return target, data


def is_path(target: Any) -> bool:
    """Return False for a file object, for None and for the URLs of the NetCDF library."""
    return isinstance(target, str | os.PathLike) and not is_remote_url(target) and "#mode=" not in str(target)


@contextmanager
def _stage_files(
    paths: Sequence[str], barrier: WriteBarrier
) -> Iterator[Callable[[str], TaskWriteCollector]]:
    """Yield the function that begins a write to the staged file of a path. Publish all files at the end."""
    attempts: dict[str, Attempt] = {}
    task_writes: dict[Attempt, list[VariableWrite]] = {}

    def begin_write(path: str) -> TaskWriteCollector:
        if (attempt := attempts[path]) in task_writes:
            write_variables({attempt: task_writes.pop(attempt)})
        return TaskWriteCollector(attempt, task_writes)

    with ExitStack() as stack:
        stack.callback(barrier.check_held_launches)
        for path in dict.fromkeys(paths):
            if os.path.exists(path) and not os.path.isfile(path):
                raise FileExistsError(f"{path} exists and is not a regular file, so it is not overwritten")
            stack.enter_context(exclude_hdf5_writers(path))
            attempts[path] = stack.enter_context(begin_attempt(path))
        barrier.protect_readers([path for path in attempts if os.path.exists(path)])
        try:
            yield begin_write
        except Exception:
            # The NetCDF library never closes a file that it cannot flush, so removing it would free no space.
            for attempt in attempts.values():
                with suppress(OSError):
                    os.truncate(attempt.staged_path, 0)
            raise
        write_variables(task_writes)
        for attempt in attempts.values():
            sync_path(attempt.staged_path)
        barrier.commit_launches()
        publish_files(attempts.values())


def write_netcdf_files(writes: Sequence[NetcdfWrite], is_computed: bool) -> PendingWrite | None:
    """Perform writes in order. Without is_computed the chunked variables are only created."""
    writes = list(map(_resolve_write, writes))
    barrier = WriteBarrier(
        [session for item in writes for session in get_sessions(item.data)], is_transaction=True
    )
    replaced_paths = [
        item.path
        for item in writes
        if os.path.exists(item.path) and (item.options["mode"] == "w" or list_unchunked_paths(item.data))
    ]
    deferred_files = []
    with (
        invalidate_managers({item.path for item in writes if item.options["mode"] == "w"}),
        _stage_files([item.path for item in writes], barrier) as begin_write,
    ):
        for item in writes:
            collector = begin_write(item.path)
            deferred_files.append(deferred := _DeferredFile(item.path, item.options, []))
            with handle_writes(collector if is_computed else partial(deferred.add_writes, replaced_paths)):
                _stage_file(
                    item if is_computed else item._replace(data=copy_arrays(item.data)), collector.attempt
                )
    if is_computed:
        return None
    return PendingWrite(partial(_write_deferred, [file for file in deferred_files if file.variables]))


def _resolve_write(item: NetcdfWrite) -> NetcdfWrite:
    path = resolve_path(item.path)
    engine = item.options.get("engine") or writers.get_default_netcdf_write_engine(
        path, item.options.get("format")
    )
    if engine in _ENGINE_MODULES:
        import_library(_ENGINE_MODULES[engine])
    return item._replace(path=path, options={**item.options, "engine": engine})


def _copy_target(attempt: Attempt) -> None:
    if not os.path.exists(attempt.staged_path) and os.path.exists(attempt.target):
        shutil.copyfile(attempt.target, attempt.staged_path)


@contextmanager
def _open_staged_file(path: str, options: dict[str, Any]) -> Iterator[tuple[Any, dict[str, Any]]]:
    """Yield the target and the options for xarray."""
    if options["engine"] != "h5netcdf":
        yield path, options
        return
    is_update = options["mode"] != "w" and os.path.exists(path)
    with GuardedFile(path, "r+" if is_update else "w+") as file:
        yield file, options if is_update else {**options, "mode": "w"}


def _stage_file(item: NetcdfWrite, attempt: Attempt) -> None:
    data, options = item.data, item.options
    if options["mode"] != "w":
        _copy_target(attempt)
        if os.path.exists(attempt.staged_path):
            data, options = prepare_update(data, attempt.staged_path, options)
    with _open_staged_file(attempt.staged_path, options) as (target, options):
        item.write(data, target, **options)


def _describe_format(store: Any, name: str) -> list[Any]:
    """Return what gives the encoded values of a variable their meaning."""
    variable = store.open_store_variable(name, store.ds.variables[name])
    attributes = describe_decoding(variable.attrs)
    if "since" not in attributes["units"] and "dtype" not in variable.attrs:
        del attributes["units"]
    return [variable.dims, variable.dtype.newbyteorder("="), attributes]


def _hash_indexes(store: Any, name: str) -> dict[str, int]:
    """Return the hash of the labels of each dimension of the variable name that has a coordinate."""
    stored = store.ds.variables
    dims = [dim for dim in stored[name].dimensions if dim != name and dim in stored]
    indexes = {dim: store.open_store_variable(dim, stored[dim]) for dim in dims}
    return {dim: hash_labels(index.values) for dim, index in indexes.items() if index.ndim == 1}


class _DeferredVariable(NamedTuple):
    """An ArrayWrite that outlives the store in which its target was created."""

    array: Any
    target_type: Any
    group: str | None
    name: str
    created_shape: tuple[int, ...]
    """An unlimited dimension has length 0 until one of its variables is written."""
    stored_format: list[Any]
    label_hashes: dict[str, int]

    def reopen_target(self, root: Any, path: str) -> ArrayWrite:
        store = root if self.group is None else root.get_child_store(self.group)
        if (
            self.name in store.ds.variables
            and _describe_format(store, self.name) == self.stored_format
            and self.label_hashes.items() <= _hash_indexes(store, self.name).items()
        ):
            target = self.target_type(self.name, store)
            lengths = zip(target.shape, self.created_shape, self.array.shape, strict=True)
            if all(length in expected for length, *expected in lengths):
                return ArrayWrite(self.array, target, None)
        raise SourceChangedError(
            f"{self.name!r} in {path} or its labels changed after the call with compute=False"
        )


class _DeferredFile(NamedTuple):
    path: str
    options: dict[str, Any]
    variables: list[_DeferredVariable]

    def add_writes(self, replaced_paths: Sequence[str], writes: list[ArrayWrite]) -> None:
        for array, target, _ in detach_from_files(writes, replaced_paths):
            store, name = target.datastore, target.variable_name
            group, stored_format = getattr(store, "_group", None), _describe_format(store, name)
            label_hashes = _hash_indexes(store, name)
            self.variables.append(
                _DeferredVariable(array, type(target), group, name, target.shape, stored_format, label_hashes)
            )

    def write_values(self, collector: TaskWriteCollector) -> None:
        _copy_target(collector.attempt)
        options = {
            key: self.options.get(key) for key in ("engine", "format", "invalid_netcdf", "auto_complex")
        }
        with (
            handle_writes(collector),  # Without a handler, the store would take a lock of dask.distributed.
            _open_staged_file(collector.attempt.staged_path, {**options, "mode": "a"}) as (target, options),
            closing(writers.get_writable_netcdf_store(target, autoclose=False, **options)) as root,
        ):
            collector([variable.reopen_target(root, self.path) for variable in self.variables])


def _write_deferred(files: Sequence[_DeferredFile]) -> None:
    arrays = [variable.array for file in files for variable in file.variables]
    barrier = WriteBarrier(
        [array.session for array in arrays if isinstance(array, Array)], is_transaction=True
    )
    with _stage_files([file.path for file in files], barrier) as begin_write:
        for file in files:
            file.write_values(begin_write(file.path))

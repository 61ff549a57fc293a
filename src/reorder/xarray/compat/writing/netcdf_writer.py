"""to_netcdf and save_mfdataset: xarray writes staged files, which are published once all are complete."""

import os
import shutil
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from reorder.array.core.array import Array
from reorder.durability import sync_path
from reorder.files.hdf5_chunks import has_known_filters
from reorder.files.locations import is_remote_url, join_key, resolve_path
from reorder.files.netcdf_sinks import VariableWrite, write_variables
from reorder.files.posix.filesystem import exclude_hdf5_writers
from reorder.files.posix.staging import Attempt, begin_attempt
from reorder.files.sessions import WriteBarrier
from reorder.xarray.compat.patching import Original
from reorder.xarray.compat.writing.encoding import holds_times
from reorder.xarray.compat.writing.groups import Tree, copy_arrays, get_groups, get_sessions
from reorder.xarray.compat.writing.update_checks import TreeUpdate, check_coordinates, decode_shared_variables
from reorder.xarray.storing import (
    ArrayWrite,
    PendingWrite,
    handle_writes,
    write_handler,
    write_through_client,
)

MIN_TASK_WRITE_BYTES = 1 << 20
"""A smaller variable passes through the client."""

_CHUNKED_ENCODINGS = ("chunksizes", "zlib", "compression", "fletcher32")
_DECODING_OPTIONS = (
    "mask_and_scale",
    "decode_times",
    "decode_timedelta",
    "concat_characters",
    "decode_coords",
)
_FIXED_ENCODINGS = ("dtype", "_FillValue")
_INHERITED_ENCODINGS = ("scale_factor", "add_offset", "missing_value", "_Unsigned")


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


def is_path(target: Any) -> bool:
    """Return False for a file object, for None and for the URLs of the NetCDF library."""
    return isinstance(target, str | os.PathLike) and not is_remote_url(target) and "#mode=" not in str(target)


def write_netcdf_files(writes: Sequence[NetcdfWrite], is_computed: bool) -> PendingWrite | None:
    """Perform writes in order. Without is_computed the chunked variables are only created."""
    writes = [item._replace(path=resolve_path(item.path)) for item in writes]
    barrier = WriteBarrier(
        [session for item in writes for session in get_sessions(item.data)], is_transaction=True
    )
    with ExitStack() as stack:
        stack.callback(barrier.check_held_launches)
        attempts: dict[str, Attempt] = {}
        for path in dict.fromkeys(item.path for item in writes):
            if os.path.exists(path) and not os.path.isfile(path):
                raise FileExistsError(f"{path} exists and is not a regular file, so it is not overwritten")
            stack.enter_context(exclude_hdf5_writers(path))
            attempts[path] = stack.enter_context(begin_attempt(path))
        barrier.protect_readers([path for path in attempts if os.path.exists(path)])
        task_writes: dict[Attempt, list[VariableWrite]] = {}
        for item in writes:
            if (attempt := attempts[item.path]) in task_writes:
                write_variables({attempt: task_writes.pop(attempt)})
            with handle_writes(
                TaskWriteCollector(attempt, task_writes) if is_computed else lambda arrays: None
            ):
                _stage_file(item, attempt.staged_path)
        write_variables(task_writes)
        for attempt in attempts.values():
            sync_path(attempt.staged_path)
        barrier.commit_launches()
        for attempt in attempts.values():
            attempt.publish()
    if is_computed:
        return None
    updates = [
        item._replace(data=copy_arrays(item.data), options={**item.options, "mode": "a"}) for item in writes
    ]
    return PendingWrite(partial(_write_deferred, updates))


def _write_deferred(writes: Sequence[NetcdfWrite]) -> None:
    write_netcdf_files(writes, is_computed=True)


def _stage_file(item: NetcdfWrite, staged_path: str) -> None:
    if item.options.get("mode", "w") != "w":
        if not os.path.exists(staged_path) and os.path.exists(item.path):
            shutil.copyfile(item.path, staged_path)
        if os.path.exists(staged_path):
            item = _prepare_update(item, staged_path)
    item.write(item.data, staged_path, **item.options)


def _zero_times(stored: xr.Dataset, dataset: xr.Dataset) -> xr.Dataset:
    """Replace the stored times that dataset overwrites. Those that were never written cannot be decoded."""
    names = [
        name for name, item in dataset.data_vars.items() if name in stored and holds_times(item.variable)
    ]
    variables = {name: stored.variables[name] for name in names}
    return stored.assign(
        {
            name: item.copy(data=np.broadcast_to(np.zeros((), item.dtype), item.shape))
            for name, item in variables.items()
        }
    )


def _prepare_update(item: NetcdfWrite, path: str) -> NetcdfWrite:
    """Check the update, and give the existing variables their stored dtypes and packing."""
    encoding, is_tree = dict(item.options.get("encoding") or {}), isinstance(item.data, xr.DataTree)
    data, root = item.data.copy(deep=False), (item.options.get("group") or "").strip("/")
    engine = item.options.get("engine") or "netcdf4"
    open_options: dict[str, Any] = {"engine": engine, "create_default_indexes": False}
    # open_groups ignores decode_cf.
    open_options |= dict.fromkeys(_DECODING_OPTIONS, False)
    stored_groups = (
        {"/": xr.open_dataset(path, **open_options)}
        if engine == "scipy"
        else xr.open_groups(path, **open_options)
    )
    with ExitStack() as stack:
        for stored in stored_groups.values():
            stack.enter_context(stored)
        groups = {key.strip("/"): stored for key, stored in stored_groups.items()}
        update = TreeUpdate(
            {join_key(root, group): dataset for group, dataset in get_groups(data).items()},
            groups.__getitem__,
            lambda parent: [key for key in groups if key and os.path.dirname(key) == parent],
        )
        for key, dataset in update.datasets.items():
            if key not in groups:
                continue
            decoded = decode_shared_variables(dataset, _zero_times(groups[key], dataset))
            check_coordinates(update, key, decoded)
            if is_tree and f"/{key}" in encoding:
                encoding[f"/{key}"] = dict(encoding[f"/{key}"])
            given = encoding.get(f"/{key}", {}) if is_tree else encoding
            for name, stored_variable in decoded.items():
                variable = dataset.variables[name]
                variable.encoding = _inherit_encoding(variable, stored_variable.encoding, given.pop(name, {}))
    return item._replace(data=data, options={**item.options, "encoding": encoding})


def _inherit_encoding(variable: xr.Variable, old: dict[Any, Any], given: dict[Any, Any]) -> dict[Any, Any]:
    """Return the encoding in which variable replaces one with the encoding old."""
    if variable.dtype.kind not in "iuf" and not holds_times(variable):
        is_character_array = variable.dtype.kind in "OSUT" and old.get("dtype") == "S1"
        own = {key: value for key, value in (given or variable.encoding).items() if key != "dtype"}
        return {**own, "dtype": "S1"} if is_character_array else own
    keys = set(_INHERITED_ENCODINGS) - variable.attrs.keys()
    if not variable.attrs.keys().isdisjoint(packing_keys := {"scale_factor", "add_offset"}):
        keys -= packing_keys
    if holds_times(variable):
        keys |= {"units"} if variable.dtype.hasobject and not variable.chunks else {"units", "calendar"}
    encoding = {key: old[key] for key in keys & (old.keys() - variable.attrs.keys())} | given
    encoding |= {key: old.get(key) for key in _FIXED_ENCODINGS if key not in variable.attrs}
    return encoding if "dtype" in given and given["dtype"] == old["dtype"] else {**encoding, "source": None}

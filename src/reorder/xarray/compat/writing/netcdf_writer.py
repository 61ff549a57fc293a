"""to_netcdf and save_mfdataset: xarray writes staged files, which are published once all are complete."""

import os
import shutil
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from functools import partial
from typing import Any, NamedTuple

import xarray as xr

from reorder.durability import sync_path
from reorder.files.locations import is_remote_url, resolve_path
from reorder.files.posix.staging import Attempt, begin_attempt
from reorder.files.sessions import WriteBarrier
from reorder.xarray.compat.writing.encoding import holds_times
from reorder.xarray.compat.writing.groups import Tree, copy_arrays, get_groups, get_sessions
from reorder.xarray.compat.writing.update_checks import check_coordinates, decode_shared_variables
from reorder.xarray.storing import PendingWrite, handle_writes, write_through_client

_FIXED_ENCODINGS = ("dtype", "_FillValue")
_INHERITED_ENCODINGS = ("scale_factor", "add_offset", "missing_value", "_Unsigned")


class NetcdfWrite(NamedTuple):
    write: Callable[..., Any]
    """xarray's implementation of data.to_netcdf."""
    data: Tree
    path: Any
    options: dict[str, Any]


def is_path(target: Any) -> bool:
    """Return False for a file object, for None and for the URLs of the NetCDF library."""
    return isinstance(target, str | os.PathLike) and not is_remote_url(target) and "#mode=" not in str(target)


def write_netcdf_files(writes: Sequence[NetcdfWrite], is_computed: bool) -> PendingWrite | None:
    """Perform writes in order. Without is_computed the chunked variables are only created."""
    writes = [item._replace(path=resolve_path(item.path)) for item in writes]
    barrier = WriteBarrier(session for item in writes for session in get_sessions(item.data))
    with ExitStack() as stack:
        attempts: dict[str, Attempt] = {}
        for path in dict.fromkeys(item.path for item in writes):
            if os.path.exists(path) and not os.path.isfile(path):
                raise FileExistsError(f"{path} exists and is not a regular file, so it is not overwritten")
            attempts[path] = stack.enter_context(begin_attempt(path))
        barrier.protect_readers([path for path in attempts if os.path.exists(path)])
        with handle_writes(write_through_client if is_computed else lambda arrays: None):
            for item in writes:
                _stage_file(item, attempts[item.path].staged_path)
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
    options = item.options
    if options.get("mode", "w") != "w":
        if not os.path.exists(staged_path) and os.path.exists(item.path):
            shutil.copyfile(item.path, staged_path)
        if os.path.exists(staged_path):
            options = {**options, "encoding": _prepare_update(item, staged_path)}
    item.write(item.data, staged_path, **options)


def _prepare_update(item: NetcdfWrite, path: str) -> dict[Any, Any]:
    """Check the update, and return an encoding in which the existing variables have their stored dtypes."""
    encoding, is_tree = dict(item.options.get("encoding") or {}), isinstance(item.data, xr.DataTree)
    engine = item.options.get("engine") or "netcdf4"
    open_options: dict[str, Any] = {"engine": engine, "decode_cf": False, "create_default_indexes": False}
    stored_groups = (
        {"/": xr.open_dataset(path, **open_options)}
        if engine == "scipy"
        else xr.open_groups(path, **open_options)
    )
    with ExitStack() as stack:
        for stored in stored_groups.values():
            stack.enter_context(stored)
        for group, dataset in get_groups(item.data).items():
            key = os.path.join("/", item.options.get("group") or "", group).rstrip("/") or "/"
            if key not in stored_groups:
                continue
            decoded = decode_shared_variables(dataset, stored_groups[key])
            check_coordinates(dataset, stored_groups[key], decoded)
            if is_tree:
                encoding[key] = dict(encoding.get(key, {}))
            given = encoding[key] if is_tree else encoding
            for name, stored_variable in decoded.items():
                variable, old = dataset.variables[name], stored_variable.encoding
                if variable.dtype.kind in "iuf" or holds_times(variable):
                    time_keys = ("units", "calendar") if holds_times(variable) else ()
                    keys = [
                        key
                        for key in (*_INHERITED_ENCODINGS, *time_keys)
                        if key in old and key not in variable.attrs
                    ]
                    fixed = {key: old.get(key) for key in _FIXED_ENCODINGS if key not in variable.attrs}
                    given[name] = {**{key: old[key] for key in keys}, **given.get(name, {}), **fixed}
    return encoding

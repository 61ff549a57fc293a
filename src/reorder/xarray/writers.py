"""Atomic replacements for to_zarr and to_netcdf: xarray writes a staged copy, which is then published."""

import os
import shutil
from collections.abc import Hashable, Mapping
from typing import Any

import xarray as xr
import zarr

from reorder.array.core.array import Array
from reorder.driver.frontend.session import get_session
from reorder.files.dependents import materialize_dependents
from reorder.files.posix.filesystem import link_tree, sync_tree
from reorder.files.posix.staging import begin_attempt, resolve_path
from reorder.files.zarr_writing import check_replaceable, choose_storage_options

_STORAGE_ENCODINGS = ("chunks", "shards", "compressor", "compressors", "filters", "serializer")


def write_zarr(
    data: xr.Dataset | xr.DataArray,
    path: str | os.PathLike[str],
    mode: str | None,
    overwrite: bool,
    options: dict[str, Any],
) -> None:
    """See ReorderAccessor.to_zarr."""
    if overwrite and mode not in (None, "w"):
        raise ValueError(f"overwrite=True means mode='w', but mode={mode!r}")
    _check_compute_option(options)
    is_update = options.get("append_dim") is not None or options.get("region") is not None
    mode = "w" if overwrite else mode or (None if is_update else "w-")
    target, session = resolve_path(path), get_session()
    session.sync()
    with begin_attempt(target) as attempt:
        check_replaceable(target)
        exists = os.path.exists(target) and bool(os.listdir(target))
        if not exists and (is_update or mode == "r+"):
            raise FileNotFoundError(f"{target} does not exist, so it cannot be appended to or updated")
        group_path = os.path.join(target, (options.get("group") or "").strip("/"))
        if exists and mode == "w-" and os.path.exists(group_path):
            raise FileExistsError(f"{group_path} exists; pass overwrite=True to replace it")
        zarr_format = options.get("zarr_format") or zarr.config.get("default_zarr_format")
        if exists:
            materialize_dependents(session, [target])
            if mode != "w" or options.get("group"):
                link_tree(target, attempt.staged_path)
                zarr_format = 3 if os.path.exists(os.path.join(target, "zarr.json")) else 2
        options = {"safe_chunks": False, **options}
        data, options["encoding"] = _choose_encoding(data, options.get("encoding") or {}, zarr_format)
        data.to_zarr(attempt.staged_path, mode=mode, **options)  # type: ignore[arg-type]
        sync_tree(attempt.staged_path)
        attempt.publish()


def _choose_encoding(
    data: xr.Dataset | xr.DataArray, encoding: Mapping[Hashable, Mapping[str, Any]], zarr_format: int
) -> tuple[xr.Dataset | xr.DataArray, dict[Hashable, Any]]:
    """Replace the storage options inherited from a source file. Those in encoding take precedence."""
    data, merged = data.copy(deep=False), dict(encoding)
    if isinstance(data, xr.Dataset):
        variables = dict(data.variables)
    else:
        variables = {**data.coords.variables, data.name: data.variable}
    for name, variable in variables.items():
        variable.encoding = {
            key: value for key, value in variable.encoding.items() if key not in _STORAGE_ENCODINGS
        }
        if not isinstance(variable._data, Array):
            continue
        options = choose_storage_options(variable._data, zarr_format)
        variable.encoding.update(options)
        if name in merged:
            if {"chunks", "shards"} & set(merged[name]):
                options.pop("shards", None)
            if "compressor" in merged[name]:
                del options["compressors"]
            merged[name] = {**options, **merged[name]}
    return data, merged


def write_netcdf(
    data: xr.Dataset | xr.DataArray, path: str | os.PathLike[str], mode: str, options: dict[str, Any]
) -> None:
    """See ReorderAccessor.to_netcdf."""
    _check_compute_option(options)
    target, session = resolve_path(path), get_session()
    if os.path.exists(target) and not os.path.isfile(target):
        raise FileExistsError(f"{target} exists and is not a regular file, so it is not overwritten")
    materialize_dependents(session, [target])
    with begin_attempt(target) as attempt:
        if mode == "a" and os.path.exists(target):
            shutil.copyfile(target, attempt.staged_path)
        data.to_netcdf(attempt.staged_path, mode=mode, **options)  # type: ignore[call-overload]
        sync_tree(attempt.staged_path)
        attempt.publish()


def _check_compute_option(options: Mapping[str, Any]) -> None:
    if not options.get("compute", True):
        raise ValueError("compute=False would publish a file without its data; use xarray's own method")

"""Patches the functions of xarray that write files."""

import os
from typing import Any

import xarray as xr
from xarray.backends import writers
from zarr.storage import LocalStore

from reorder.array.core.array import Array
from reorder.driver.frontend.session import get_session
from reorder.files.dependents import materialize_dependents
from reorder.files.posix.staging import resolve_path
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.storing import PendingWrite


def write_zarr_in_place(original: Original, dataset: xr.Dataset, store: Any = None, **options: Any) -> Any:
    """Raise pending errors, and load the arrays that read the target, before xarray deletes or resizes it."""
    paths = _get_local_paths(store.root if isinstance(store, LocalStore) else store, options.get("group"))
    if options.get("mode") != "w":
        paths = [os.path.join(path, str(name)) for path in paths for name in dataset.variables]
    materialize_dependents(get_session(), paths)
    # One write never has two tasks in one stored chunk. Writes to regions might run concurrently.
    is_dask_free = all(
        item.chunks is None or isinstance(item._data, Array) for item in dataset.variables.values()
    )
    if is_dask_free and options.get("region") is None:
        options["safe_chunks"] = False
    return original(dataset, store, **options)


def write_netcdf_in_place(
    original: Original, dataset: xr.Dataset, path_or_file: Any = None, *args: Any, **options: Any
) -> Any:
    materialize_dependents(get_session(), _get_local_paths(path_or_file))
    return original(dataset, path_or_file, *args, **options)


def _get_local_paths(target: Any, group: str | None = None) -> list[str]:
    if not isinstance(target, str | os.PathLike) or "://" in os.fspath(target):
        return []
    return [resolve_path(os.path.join(target, (group or "").strip("/")))]


def defer_close(original: Original, write: Any, store: Any, /) -> Any:
    if not isinstance(write, PendingWrite):
        return original(write, store)
    write.store = store
    return write


PATCHES = [
    Patch(writers, "to_zarr", write_zarr_in_place),
    Patch(writers, "to_netcdf", write_netcdf_in_place),
    Patch(writers, "delayed_close_after_writes", defer_close),
]
PRIVATE_ATTRIBUTES = ["xarray:Variable._data"]

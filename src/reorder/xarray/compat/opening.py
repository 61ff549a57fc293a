"""Patches the functions of xarray that open files."""

import os
from typing import Any

import xarray as xr
from xarray.backends import CachingFileManager, api
from xarray.backends import zarr as zarr_backend

from reorder.driver.frontend.session import get_session
from reorder.files.locations import join_key, resolve_location
from reorder.files.posix.fingerprints import combine_clock_waits, take_fingerprint
from reorder.files.zarr_opening import wait_for_writers
from reorder.files.zarr_overlay import OverlayStore
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.compat.readers import FINGERPRINT_ATTRIBUTE


def open_files(original: Original, *args: Any, **options: Any) -> Any:
    """Ignore parallel=True, which opens the files in Dask."""
    if options.get("errors", "raise") != "raise":
        # xarray would take the pending error of a deferred launch for an invalid file.
        get_session().sync()
    with combine_clock_waits():
        return original(*args, **{**options, "parallel": False})


def chunk_variables(original: Original, *args: Any, **options: Any) -> Any:
    with combine_clock_waits():
        return original(*args, **options)


def open_zarr_group(
    original: Original, *, store: Any, group: Any, storage_options: Any, **options: Any
) -> Any:
    if store is not None and not isinstance(store, OverlayStore):
        location, node_path = resolve_location(store, storage_options)
        wait_for_writers(location, join_key(node_path, (group or "").strip("/")))
    return original(store=store, group=group, storage_options=storage_options, **options)


def create_file_manager(original: Original, manager: Any, opener: Any, *args: Any, **options: Any) -> None:
    """Fingerprint a file when it is opened, because its variables may be chunked much later."""
    is_opening = options.get("mode") == "r" and options.get("manager_id") is None
    if is_opening and args and isinstance(args[0], str) and os.path.isfile(args[0]):
        vars(manager)[FINGERPRINT_ATTRIBUTE] = fingerprint = take_fingerprint(os.path.realpath(args[0]))
        if options.get("share"):
            # xarray would share the handle of a file that had this path before it was replaced.
            options["manager_id"] = fingerprint.state
    original(manager, opener, *args, **options)


PATCHES = [
    Patch(xr, "open_mfdataset", open_files),
    Patch(api, "_chunk_ds", chunk_variables),
    Patch(zarr_backend, "_get_open_params", open_zarr_group),
    Patch(CachingFileManager, "__init__", create_file_manager),
]

"""Routes every function of xarray that writes a file through the staged writers."""

import inspect
from contextvars import ContextVar
from functools import partial
from typing import Any, NamedTuple

import xarray as xr
from xarray import conventions
from xarray.backends import locks, writers
from xarray.backends.common import AbstractWritableDataStore, ArrayWriter
from xarray.namedarray.pycompat import is_chunked_array

from reorder.files.sessions import WriteBarrier
from reorder.files.zarr_filters import verify_assignments
from reorder.xarray.compat.patching import Original, Patch, patch_importers
from reorder.xarray.compat.writing.encoding import encode_variable
from reorder.xarray.compat.writing.groups import copy_arrays, get_sessions
from reorder.xarray.compat.writing.netcdf_writer import (
    NetcdfWrite,
    create_filled_variable,
    create_variable,
    is_path,
    write_netcdf_files,
)
from reorder.xarray.compat.writing.stored_variables import convert_to_stored
from reorder.xarray.compat.writing.zarr_writer import write_zarr
from reorder.xarray.objects import is_distributed
from reorder.xarray.storing import (
    ArrayWrite,
    PendingWrite,
    handle_writes,
    write_handler,
    write_through_client,
)

_variable_names: ContextVar[dict[int, Any]] = ContextVar("variable_names")
"""By the id of each variable that a store encodes. xarray's Zarr store does not pass the name on."""


def _bind_arguments(
    original: Original, args: tuple[Any, ...], options: dict[str, Any]
) -> tuple[Any, Any, dict[str, Any]]:
    """Return the first two arguments, which are the data and the target, and the others by name."""
    bound = inspect.signature(original).bind(*args, **options)
    bound.apply_defaults()
    data_name, target_name, *_ = arguments = dict(bound.arguments)
    return arguments.pop(data_name), arguments.pop(target_name), arguments


def stage_zarr(original: Original, *args: Any, compute: bool = True, **options: Any) -> Any:
    return write_zarr(original, *_bind_arguments(original, args, {**options, "compute": compute}))


class _FinishedWriter(NamedTuple):
    """The writer and the store of one file, for a save_mfdataset that was imported before connecting."""

    pending_write: PendingWrite | None

    def sync(self, compute: bool = True) -> PendingWrite | None:
        return self.pending_write

    def close(self) -> None:
        pass


def stage_netcdf(original: Original, *args: Any, **options: Any) -> Any:
    data, target, options = _bind_arguments(original, args, options)
    if not is_path(target):
        WriteBarrier(get_sessions(data)).commit_launches()
        with handle_writes(write_through_client):
            return original(data if options["compute"] else copy_arrays(data), target, **options)
    is_computed, is_multifile = options.pop("compute"), options.pop("multifile", False)
    result = write_netcdf_files([NetcdfWrite(original, data, target, options)], is_computed)
    return (_FinishedWriter(result),) * 2 if is_multifile else result


def stage_netcdf_files(original: Original, *args: Any, **options: Any) -> Any:
    datasets, paths, arguments = _bind_arguments(original, args, options)
    groups = arguments.pop("groups") or [None] * len(datasets)
    is_valid = len(datasets) == len(paths) == len(groups) and all(
        isinstance(item, xr.Dataset) for item in datasets
    )
    if not (is_valid and all(map(is_path, paths))) or (
        arguments["mode"] == "w" and len(set(paths)) < len(paths)
    ):
        return original(*args, **options)
    is_computed, write = arguments.pop("compute"), inspect.unwrap(writers.to_netcdf)
    arguments.update(arguments.pop("kwargs"))
    writes = zip(datasets, paths, ({**arguments, "group": group} for group in groups), strict=True)
    return write_netcdf_files([NetcdfWrite(write, *item) for item in writes], is_computed)


def pass_writes(
    original: Original, writer: Any, compute: bool = True, chunkmanager_store_kwargs: Any = None
) -> Any:
    if (handler := write_handler.get()) is None:
        return original(writer, compute, chunkmanager_store_kwargs)
    write = partial(handler, list(map(ArrayWrite, writer.sources, writer.targets, writer.regions)))
    return write() if compute else PendingWrite(write)


def encode_checked(
    original: Original, var: Any, needs_copy: bool = True, name: Any = None, coders: Any = None
) -> Any:
    # xarray's time encoder returns NaT as the least int64, whatever dtype it declares for its tiles.
    fills_times = (
        is_distributed(var)
        and var.dtype.kind in "mM"
        and var.encoding.keys() >= {"units", "dtype", "_FillValue"}
    )
    if write_handler.get() is None and not fills_times:
        return original(var, needs_copy, name, coders)
    return encode_variable(var, _variable_names.get({}).get(id(var)) if name is None else name, coders)


def encode_for_store(original: Original, store: Any, variables: Any, attributes: Any) -> Any:
    token = _variable_names.set({id(variable): name for name, variable in variables.items()})
    try:
        variables, attributes = original(store, variables, attributes)
    finally:
        _variable_names.reset(token)
    return variables if write_handler.get() is None else convert_to_stored(store, variables), attributes


def add_verified_write(original: Original, writer: Any, source: Any, target: Any, region: Any = None) -> None:
    is_assigned = write_handler.get() is not None and not is_chunked_array(source)
    original(writer, source, verify_assignments(target) if is_assigned else target, region)


def get_writing_scheduler(original: Original, *args: Any, **options: Any) -> Any:
    """The client assigns all blocks of a NetCDF file, so xarray must not hand it over to Dask's workers."""
    return original(*args, **options) if write_handler.get() is None else "threaded"


def defer_close(original: Original, write: Any, store: Any, /) -> Any:
    if not isinstance(write, PendingWrite):
        return original(write, store)

    def write_and_close() -> None:
        write.compute()
        store.close()

    return PendingWrite(write_and_close)


_PATCHES = [
    Patch(writers, "to_zarr", stage_zarr),
    Patch(writers, "_datatree_to_zarr", stage_zarr),
    Patch(writers, "to_netcdf", stage_netcdf),
    Patch(writers, "_datatree_to_netcdf", stage_netcdf),
    Patch(writers, "delayed_close_after_writes", defer_close),
    Patch(xr.backends.NetCDF4DataStore, "prepare_variable", create_variable),
    Patch(xr.backends.ScipyDataStore, "prepare_variable", create_filled_variable),
    *[Patch(module, "get_dask_scheduler", get_writing_scheduler) for module in (locks, writers)],
    Patch(ArrayWriter, "sync", pass_writes),
    Patch(ArrayWriter, "add", add_verified_write),
    Patch(AbstractWritableDataStore, "encode", encode_for_store),
    Patch(conventions, "encode_cf_variable", encode_checked),
]
PRIVATE_ATTRIBUTES = [
    f"xarray.backends.common:ArrayWriter.{name}" for name in ("sources", "targets", "regions")
] + [f"xarray.backends:{name}._group" for name in ("NetCDF4DataStore", "H5NetCDFStore")]


def list_patches() -> list[Patch]:
    return _PATCHES + patch_importers([Patch(xr, "save_mfdataset", stage_netcdf_files)])

"""Patches the functions of xarray that open files."""

import copy
import inspect
import os
import pickle
import secrets
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from importlib import import_module
from typing import Any

import cloudpickle
import xarray as xr
from xarray.backends import CachingFileManager, api, h5netcdf_, plugins
from xarray.backends import zarr as zarr_backend
from xarray.backends.common import _find_absolute_paths
from xarray.namedarray.parallelcompat import guess_chunkmanager
from zarr.storage import LocalStore, StorePath

from reorder.array.core.array import Array
from reorder.driver.frontend.session import get_session
from reorder.files.cached_stores import ValidatedCacheStore, open_current_file
from reorder.files.dataset_headers import load_scalars
from reorder.files.locations import complete_storage_options, is_remote_url, join_key, resolve_location
from reorder.files.netcdf3_header import check_file_length
from reorder.files.object_store.clients import share_forks
from reorder.files.opened_arrays import Label, record_labels, record_sources
from reorder.files.posix.fingerprints import combine_clock_waits, take_fingerprint
from reorder.files.posix.staging import wait_for_publications
from reorder.files.reader_conversion import FINGERPRINT_ATTRIBUTE
from reorder.files.request_errors import translate_request_errors
from reorder.files.sessions import find_usable_session
from reorder.files.zarr_opening import check_decoding_attributes, is_readable_by_tasks, wait_for_writers
from reorder.files.zarr_overlay import OverlayStore
from reorder.xarray.compat import byte_range_files
from reorder.xarray.compat.many_files import open_in_tasks
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.compat.readers import (
    add_input_directory,
    find_zarr_array,
    prepare_sources,
    record_identity,
)
from reorder.xarray.compat.replaced_files import RefusingOpener, register_manager

MIN_DISTRIBUTED_FILE_COUNT = 64
"""Fewer files are opened by the client in less time than an executor takes to import xarray."""


def open_files(original: Original, paths: Any, *args: Any, **options: Any) -> Any:
    """Open many files in tasks. parallel=True asks for that too, instead of Dask."""
    bound = inspect.signature(original).bind(paths, *args, **options)
    bound.apply_defaults()
    arguments, open_options = bound.arguments, bound.arguments.pop("kwargs")
    min_file_count = 2 if arguments.pop("parallel") else MIN_DISTRIBUTED_FILE_COUNT
    if arguments["errors"] != "raise":
        # xarray would take the pending error of a deferred launch for an invalid file.
        get_session().wait_until_observable()
    if arguments["engine"] in (None, "netcdf4", "h5netcdf", "scipy") and find_usable_session() is not None:
        arguments["paths"] = _find_absolute_paths(paths, engine=arguments["engine"], **open_options)
        files = list(_iterate_nested(arguments["paths"]))
        if (
            len(files) >= min_file_count
            and all(isinstance(path, str) and os.path.isfile(path) for path in files)
            and _is_picklable(open_options)
        ):
            return open_in_tasks(original, files, arguments, open_options)
    with combine_clock_waits():
        return original(**arguments, **open_options)


def _is_picklable(open_options: dict[str, Any]) -> bool:
    """An option such as lock=threading.Lock() keeps the opening in the client."""
    with suppress(TypeError, pickle.PicklingError):
        return bool(cloudpickle.dumps(open_options))
    return False


def _iterate_nested(paths: Any) -> Iterator[Any]:
    if isinstance(paths, list):
        for item in paths:
            yield from _iterate_nested(item)
    else:
        yield paths


def _list_datasets(opened: Any) -> list[Any]:
    """opened is a Dataset, a DataTree or a mapping of groups."""
    if isinstance(opened, xr.DataTree):
        return [node.dataset for node in opened.subtree]
    return [opened] if isinstance(opened, xr.Dataset) else list(opened.values())


def get_engine(original: Original, engine: Any) -> Any:
    """Another library's engine reads a file before the inputs of its readers can be identified."""
    if type(backend := original(engine)).__module__.startswith(("reorder.", "xarray.backends.")):
        return backend
    backend = copy.copy(backend)
    for name in ("open_dataset", "open_datatree", "open_groups_as_dict"):
        setattr(backend, name, partial(_open_unchanged_file, getattr(backend, name)))
    return backend


def _open_unchanged_file(open_file: Original, filename_or_obj: Any, *args: Any, **options: Any) -> Any:
    path = os.path.expanduser(filename_or_obj) if isinstance(filename_or_obj, str | os.PathLike) else ""
    if path:
        wait_for_publications(os.path.realpath(path))
    fingerprint = take_fingerprint(os.path.abspath(path)) if os.path.isfile(path) else None
    opened = open_file(filename_or_obj, *args, **options)
    if fingerprint is not None:
        for dataset in _list_datasets(opened):
            _record_identities(dataset)
        fingerprint.check()
    elif os.path.isdir(path):
        with combine_clock_waits():
            for variable in (
                item for dataset in _list_datasets(opened) for item in dataset.variables.values()
            ):
                add_input_directory(variable._data, path)
    return opened


def _record_identities(dataset: Any) -> None:
    with combine_clock_waits():
        for variable in dataset.variables.values():
            record_identity(variable._data)


def finish_opening(original: Original, opened: Any, /, *args: Any, **options: Any) -> Any:
    """Take the version of each Zarr array before the client reads the index coordinates and the scalars."""
    arguments = inspect.signature(original).bind(opened, *args, **options).arguments
    is_chunked = (
        arguments["chunks"] is not None
        and guess_chunkmanager(arguments["chunked_array_type"]).array_cls is Array
    )
    loaded_arrays, lazy_arrays = list[Any](), list[Any]()
    lazy_datasets = (
        [
            {name: item.copy(deep=False) for name, item in dataset.variables.items()}
            for dataset in _list_datasets(opened)
        ]
        if not is_chunked
        else []
    )
    for dataset in _list_datasets(opened):
        for name, variable in dataset.variables.items():
            if (array := find_zarr_array(variable._data)) is None:
                continue
            if isinstance(array.store, OverlayStore):
                return original(opened, *args, **options)
            is_index = variable.dims == (name,) and arguments["create_default_indexes"]
            (loaded_arrays if is_index or not variable.ndim else lazy_arrays).append(array)
    with share_forks():
        record_sources(lazy_arrays, is_chunked)
        for dataset in _list_datasets(opened):
            load_scalars(dataset)
        result = original(opened, *args, **options)
        for array in filter(is_readable_by_tasks, loaded_arrays):
            check_decoding_attributes(array)
    for variables, dataset in zip(lazy_datasets, _list_datasets(result), strict=False):
        _record_labels(variables, dataset)
    return result


def _record_labels(lazy_variables: dict[Any, xr.Variable], dataset: Any) -> None:
    """lazy_variables are those of dataset before its indexes were loaded."""
    labels = {
        name: Label(array, partial(_has_values, variable, dataset.variables[name]))
        for name, variable in lazy_variables.items()
        if name in dataset.xindexes and (array := find_zarr_array(variable._data)) is not None
    }
    stored = [
        (item.dims, array)
        for item in lazy_variables.values()
        if (array := find_zarr_array(item._data)) is not None
    ]
    axes = {name: (array, axis) for dimensions, array in stored for axis, name in enumerate(dimensions)}
    for dimensions, array in stored:
        other_axes = [item for name, item in axes.items() if name not in dimensions]
        record_labels(array, [labels[name] for name in dimensions if name in labels], other_axes)


def _has_values(lazy_variable: Any, expected: xr.Variable) -> bool:
    return bool(lazy_variable.compute().equals(expected))


def chunk_variables(original: Original, backend_ds: Any, *args: Any, **options: Any) -> Any:
    with combine_clock_waits(), prepare_sources(backend_ds.variables):
        return original(backend_ds, *args, **options)


def identify_variables(original: Original, dataset: Any, *args: Any, **options: Any) -> None:
    # A backend that calls open_zarr, as kerchunk's does, returns Arrays. xarray's wrappers would gather them.
    arrays = [(item, item._data) for item in dataset.variables.values() if isinstance(item._data, Array)]
    original(dataset, *args, **options)
    _record_identities(dataset)
    for variable, array in arrays:
        variable.data = array


def _is_url_like(path: str | os.PathLike[str]) -> bool:
    """zarr-python takes the rest of a path after these for a part of a URL, and opens another store."""
    return not set("#?;").isdisjoint(os.fspath(path))


def open_zarr_group(
    original: Original, *, store: Any, group: Any, storage_options: Any, **options: Any
) -> Any:
    if store is not None and not isinstance(store, OverlayStore):
        location, node_path = resolve_location(store, storage_options)
        wait_for_writers(location, join_key(node_path, (group or "").strip("/")))
        if isinstance(store, str | os.PathLike) and isinstance(location, str) and _is_url_like(store):
            store, storage_options = LocalStore(location, read_only=options["mode"] == "r"), None
        elif isinstance(location, ValidatedCacheStore) and options["mode"] == "r":
            store, storage_options = location.with_read_only(True), None
            store = StorePath(store, node_path) if node_path else store
    if is_remote_url(store):
        storage_options = complete_storage_options(store, storage_options) or None
    with translate_request_errors():
        return original(store=store, group=group, storage_options=storage_options, **options)


def open_remote_file(
    original: Original, file: str, mode: str, storage_options: Any = None, **options: Any
) -> Any:
    open_file = partial(original, file, mode, storage_options, **options)
    if mode != "rb" or "cache::" not in file:
        return open_file()
    file_system, _, paths = import_module("fsspec").get_fs_token_paths(file, storage_options=storage_options)
    return open_current_file(file_system, paths[0], open_file)


def create_file_manager(original: Original, manager: Any, opener: Any, *args: Any, **options: Any) -> None:
    """Fingerprint a file when it is opened, because its variables may be chunked much later."""
    is_path = bool(args) and isinstance(args[0], str | os.PathLike)
    if options.get("mode") == "r" and is_path and os.path.isfile(args[0]):
        # The manager opens the file again in processes with another working directory.
        args = (os.path.join(os.getcwd(), args[0]) if not os.path.isabs(args[0]) else args[0], *args[1:])
        wait_for_publications(os.path.realpath(args[0]))
        is_replaced = isinstance(opener, RefusingOpener)
        fingerprint = opener.fingerprint if is_replaced else take_fingerprint(os.path.realpath(args[0]))
        vars(manager)[FINGERPRINT_ATTRIBUTE] = fingerprint
        if options.get("share"):
            # xarray would share the handle of a file that had this path before it was replaced.
            options["manager_id"] = fingerprint.version
    elif args and isinstance(args[0], str) and byte_range_files.BYTE_RANGE_URL_PATTERN.fullmatch(args[0]):
        args = (byte_range_files.add_opening_field(args[0]), *args[1:])
    elif options.get("share") and options.get("manager_id") is None:
        options["manager_id"] = secrets.token_hex()  # The shared handle may have an older version.
    original(manager, opener, *args, **options)
    if FINGERPRINT_ATTRIBUTE in vars(manager):
        register_manager(manager, fingerprint)
        check_file_length(args[0])


PATCHES = [
    Patch(xr, "open_mfdataset", open_files),
    Patch(plugins, "get_backend", get_engine),
    Patch(api, "_dataset_from_backend_dataset", finish_opening),
    Patch(api, "_datatree_from_backend_datatree", finish_opening),
    Patch(api, "_chunk_ds", chunk_variables),
    Patch(api, "_protect_dataset_variables_inplace", identify_variables),
    Patch(zarr_backend, "_get_open_params", open_zarr_group),
    Patch(h5netcdf_, "_open_remote_file", open_remote_file),
    Patch(CachingFileManager, "__init__", create_file_manager),
    *byte_range_files.PATCHES,
]
PRIVATE_ATTRIBUTES = ["xarray:Dataset._replace_with_new_dims", *byte_range_files.PRIVATE_ATTRIBUTES]

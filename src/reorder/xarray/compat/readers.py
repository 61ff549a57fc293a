"""Turns the lazy reader of an opened variable into a source for tasks, which detects changed files.

Stored array descriptions name the classes of this module, and their attributes.
"""

import copy
import io
import os
import pickle
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass, replace
from importlib import import_module
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray
from xarray.backends.common import BackendArray
from xarray.core import indexing

from reorder.errors import SourceChangedError
from reorder.files.backend_source import BackendSource, ReaderIdentity, capture_reader_state, identify_reader
from reorder.files.captured_reader import CapturedReader
from reorder.files.decoding import DecodedSource
from reorder.files.gdal_options import capture_gdal_credentials, capture_gdal_options
from reorder.files.hdf5_chunks import has_known_filters
from reorder.files.hdf5_sources import add_source_files, has_external_links
from reorder.files.locations import find_origin_url
from reorder.files.netcdf_source import NetcdfSource, check_file_read, get_netcdf_chunks
from reorder.files.object_store.credentials import capture_user_object, pack_source
from reorder.files.object_store.store_client import (
    ObjectInfo,
    make_object_info,
)
from reorder.files.omitted_entries import OmittedArray
from reorder.files.opened_arrays import get_opened_source
from reorder.files.pinned_source import CellLimits, PinnedOpening, PinnedSource
from reorder.files.posix.fingerprints import (
    FileFingerprint,
    combine_clock_waits,
    make_change_error,
    take_fingerprint,
)
from reorder.files.reader_conversion import (
    FINGERPRINT_ATTRIBUTE,
    BackendVariable,
    convert_backend,
    convert_wrappers,
    find_range_variable,
    get_wrapper_chain,
    is_xarray_object,
)
from reorder.files.remote_netcdf import HttpFileInfo, PackingCheckedVariable, read_packing, request_http_info
from reorder.files.remote_rasters import get_opener
from reorder.files.request_errors import translate_request_errors
from reorder.files.source_protocol import FileChanges, VersionedSource
from reorder.files.zarr_metadata import get_chunk_grid
from reorder.files.zarr_opening import is_readable_by_tasks
from reorder.files.zarr_source import ZarrSource
from reorder.primitives.expressions import Source
from reorder.primitives.public_pickles import remove_credentials
from reorder.primitives.source_io import read_counter
from reorder.primitives.tiling import make_single_tile
from reorder.protocol.grid import Grid, Region, get_grid_shape
from reorder.protocol.version import encode_dtype
from reorder.xarray.compat.byte_range_files import BYTE_RANGE_URL_PATTERN, remove_opening_field

_IDENTITY_ATTRIBUTE = "_reorder_identity"
"""Of the array of another library's backend."""
_INFO_ATTRIBUTE = "_reorder_object_info"
"""Of the file manager of a remote NetCDF file, and of its arrays, because a copy of the manager lacks it."""
_OPENING_ATTRIBUTE = "_reorder_opening"
"""Of the array of any backend, or of its file manager."""
_FINGERPRINTED_ENGINES = ("cfgrib.", "rioxarray.")
"""All local inputs of their readers are known."""
_NETCDF_BACKENDS = ("H5NetCDFArrayWrapper", "NetCDF4ArrayWrapper")
_CELL_LIMITS, _RASTER_CELL_LIMITS = CellLimits(1 << 12), CellLimits(1 << 16)
_SERVER_CELL_LIMITS = CellLimits(1 << 8, 1 << 24)
"""OPeNDAP sends a whole cell for each selected element. See journal/measurements/review-of-sources.md."""

PRIVATE_ATTRIBUTES = [
    "xarray.backends:CachingFileManager._args",
    "xarray.backends:CachingFileManager._kwargs",
    "xarray.backends:CachingFileManager._manager_id",
    "xarray.backends:CachingFileManager._mode",
    "xarray.backends:CachingFileManager._opener",
    "xarray.backends:NetCDF4DataStore._group",
    "xarray.backends:NetCDF4DataStore._manager",
    "xarray.backends.netCDF4_:NetCDF4ArrayWrapper",
    "xarray.backends.scipy_:ScipyArrayWrapper",
    "xarray.backends.zarr:ZarrArrayWrapper",
    "xarray.coding.times:decode_cf_datetime",
    "xarray.coding.times:decode_cf_timedelta",
]

_PICKLING_ERRORS = (TypeError, NotImplementedError, pickle.PicklingError)

opened_variables: ContextVar[Mapping[Any, Any]] = ContextVar("reorder_opened_variables")
"""Those of the dataset that is being opened. Their encodings spare the client from opening the file."""


class IdentifiedArray(BackendArray):
    """Takes the place of a backend that has no __dict__ for its identity."""

    def __init__(self, backend: Any) -> None:
        self.backend = backend
        self.shape = backend.shape
        self.dtype = backend.dtype
        self.manager = _find_file(backend)[0]

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return self.backend[key]

    async def async_getitem(self, key: indexing.ExplicitIndexer) -> Any:
        return await self.backend.async_getitem(key)


class DirectZarrArray(BackendArray):
    """Takes the place of a backend below lazy indexing or decoding that reader_conversion does not know."""

    def __init__(self, source: Any, shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
        self.source = source
        self.shape = shape
        self.dtype = dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.BASIC, self._read)

    def _read(self, key: tuple[int | slice, ...]) -> Any:
        slices = tuple(item if isinstance(item, slice) else slice(item, item + 1 or None) for item in key)
        kept_axes: Any = [slice(None) if isinstance(item, slice) else 0 for item in key]
        return self.source[slices][(*kept_axes, ...)]


@dataclass(frozen=True)
class ReaderSource(VersionedSource):
    """A reader that decodes another source as it reads. Release 0.2 left path empty for any other reader."""

    reader: Any
    path: str = ""
    detects_changes: bool = False

    @property
    def paths(self) -> tuple[str, ...]:
        source = get_wrapper_chain(self.reader)[-1]
        source = source.source if isinstance(source, DirectZarrArray) else source
        return source.paths if self.path else ()

    def allow_changes(self, changes: FileChanges) -> tuple[Self, Region | None] | None:
        """A wrapper of xarray that reader_conversion does not know may move any element."""
        result = self.reader.allow_changes(changes) if isinstance(self.reader, VersionedSource) else None
        if result is None:
            return None
        return self if result[0] is self.reader else replace(self, reader=result[0]), result[1]

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        read_counter.has_unverified_read |= not self.path
        return np.asarray(self.reader[slices])


@dataclass(frozen=True)
class FileSource(VersionedSource):
    """A reader of one local file through one of xarray's backends. The file is open only during a read."""

    reader: Any
    path: str
    datastore: Any
    """Closes the file. None if reader does."""
    fingerprint: FileFingerprint

    @property
    def paths(self) -> tuple[str, ...]:
        return self.path, *self.fingerprint.resolve_source_paths()

    @property
    def detects_changes(self) -> bool:
        return True

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        with check_file_read(self.fingerprint):
            try:
                values = np.asarray(self.reader[slices])
            finally:
                # An open HDF5 file holds a lock that would make the user's next write to it fail.
                if self.datastore is not None:
                    self.datastore.close()
        read_counter.add_bytes(values.nbytes)
        return values


@dataclass(frozen=True)
class FileObjectSource(VersionedSource):
    """A reader of a file that fsspec has opened, and opens again in each process."""

    reader: Any
    file_system: Any
    file_path: str
    opened_info: ObjectInfo | HttpFileInfo
    """If it has no version, reader is pinned."""
    is_reopened: bool = False
    """Whether reader caches parts of a file without a version, and must not combine them with newer ones."""

    @property
    def path(self) -> str:
        return remove_credentials(self.file_system.unstrip_protocol(self.file_path)).removeprefix("file://")

    @property
    def paths(self) -> tuple[str, ...]:
        return (find_origin_url(self.file_system, self.file_path),)

    @property
    def detects_changes(self) -> bool:
        return bool(self.opened_info.version)

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        try:
            with translate_request_errors(self.file_path):
                values = np.asarray((self._get_current_reader() if self.is_reopened else self.reader)[slices])
        except Exception as error:
            if not isinstance(error, SourceChangedError):
                self.check_version()
            raise
        self.check_version()
        read_counter.add_bytes(values.nbytes)
        return values

    def _get_current_reader(self) -> Any:
        """An equal ETag or time keeps the copy of reader. A mirror's other ETag costs only a new opening."""
        validator = make_object_info(self._read_fields()).version
        if not validator or vars(self).get("_validator") != validator:
            vars(self).update(_current_reader=copy.deepcopy(self.reader), _validator=validator)
        return vars(self)["_current_reader"]

    def _read_fields(self) -> Any:
        self.file_system.invalidate_cache(self.file_path)
        try:
            with translate_request_errors(self.file_path):
                return self.file_system.info(self.file_path)
        except FileNotFoundError:
            raise make_change_error(self.path, exists=False) from None

    def check_version(self) -> str:
        """Return the current ETag or time, which may differ from the opening's if that is no version."""
        size, version, _ = make_object_info(fields := self._read_fields())
        info = self.opened_info
        is_rewritten = isinstance(info, HttpFileInfo) and info.is_rewritten(fields)
        if size != info.size or info.version not in ("", version) or is_rewritten:
            raise make_change_error(self.path, exists=True)
        if isinstance(info, HttpFileInfo) and version != vars(self).get("_compared_version"):
            if info.has_other_bytes(fields, self.file_system, self.file_path):
                raise make_change_error(self.path, exists=True)
            vars(self)["_compared_version"] = version if fields.get("ETag") else None
        read_counter.has_unverified_read |= not self.opened_info.version
        return version


@contextmanager
def prepare_sources(variables: Mapping[Any, Any]) -> Iterator[None]:
    """Call this around the chunking of the variables of a dataset that has just been opened."""
    token = opened_variables.set(variables)
    try:
        yield
    finally:
        opened_variables.reset(token)


def find_zarr_array(reader: Any) -> Any:
    """Return the array of zarr-python that reader wraps, or None."""
    backend = get_wrapper_chain(reader)[-1]
    return backend.get_array() if type(backend).__name__ == "ZarrArrayWrapper" else None


def is_file_reader(reader: Any) -> bool:
    """Return whether reader is lazy, and tasks can read what it wraps."""
    backend = get_wrapper_chain(reader)[-1]
    if (stored := find_zarr_array(backend)) is not None:
        return is_readable_by_tasks(stored)
    if not isinstance(backend, BackendArray):
        return False
    manager, opened = _find_file(backend)
    if isinstance(opened, str) and getattr(manager, "_mode", "r") == "r":
        return "/vsimem/" not in opened  # GDAL keeps such a file in the memory of this process.
    # xarray's SciPy backend pickles a file object with a class that other processes lack.
    if isinstance(opened, io.BytesIO | bytes | memoryview) or type(backend).__name__ == "ScipyArrayWrapper":
        return False
    try:
        pack_source(reader)
    except _PICKLING_ERRORS:
        # The reader holds an open file of this process.
        return False
    return True


def record_identity(reader: Any) -> None:
    """Identify the inputs of a backend at its opening. It may be chunked much later."""
    *wrappers, backend = get_wrapper_chain(reader)
    if isinstance(backend, BackendArray) and not is_xarray_object(backend):
        if wrappers and not hasattr(backend, "__dict__"):
            wrappers[-1].array = backend = IdentifiedArray(backend)
        _get_pinned_opening(backend)
        # A backend that cannot be pickled is loaded.
        with suppress(Exception):
            if _IDENTITY_ATTRIBUTE not in vars(backend):
                vars(backend)[_IDENTITY_ATTRIBUTE] = identify_reader(backend)
    elif isinstance(backend, BackendArray):
        record_object_info(backend)
        _record_packing(backend)


def add_input_directory(reader: Any, directory: str) -> None:
    """Record that reader was opened from directory, whose name its state may not tell from other text."""
    record_identity(reader)
    if identity := get_recorded_identity(backend := get_wrapper_chain(reader)[-1]):
        directories = (*identity.input_directories, os.path.realpath(directory))
        vars(backend)[_IDENTITY_ATTRIBUTE] = identity._replace(input_directories=directories)


def _record_packing(backend: Any) -> None:
    opened = _find_file(backend)[1]
    is_remote = "://" in opened if isinstance(opened, str) else hasattr(opened, "fs")
    if not is_remote or type(backend).__name__ not in _NETCDF_BACKENDS or find_range_variable(backend):
        return
    if not ((info := get_object_info(backend)) and info.version):
        opening = _get_pinned_opening(backend)
        opening.packing = opening.packing or read_packing(backend.get_array())


def _get_pinned_opening(backend: Any) -> PinnedOpening:
    name, holder = _OPENING_ATTRIBUTE, backend
    if not hasattr(backend, "__dict__"):  # The array of the netcdf4 engine has slots.
        group = getattr(getattr(backend, "datastore", None), "_group", "")
        name, holder = f"{name} {group}/{getattr(backend, 'variable_name', '')}", _find_file(backend)[0]
    attributes = getattr(holder, "__dict__", {})
    if not isinstance(opening := attributes.get(name), PinnedOpening):
        opening = attributes[name] = PinnedOpening()
    return opening


def pin_backend(backend: Any, source: Any, tiles: Grid | None = None) -> PinnedSource:
    """source reads the values of backend. The first call for an opening divides tiles into its cells."""
    opened = _find_file(backend)[1]
    path = opened if isinstance(opened, str) else getattr(opened, "path", type(backend).__name__)
    name = f"{remove_credentials(remove_opening_field(str(path)))} {getattr(backend, 'variable_name', '')}"
    if tiles is None or get_grid_shape(tiles) != tuple(backend.shape):
        tiles = make_single_tile(tuple(backend.shape))
    limits = _RASTER_CELL_LIMITS if type(backend).__module__.startswith("rioxarray.") else _CELL_LIMITS
    if is_xarray_object(backend) and not hasattr(opened, "fs"):
        limits = _SERVER_CELL_LIMITS
    if packing := (opening := _get_pinned_opening(backend)).packing:
        source = PackingCheckedVariable(source, name, packing)
    return opening.pin_source(source, name, tiles, limits)


def record_object_info(backend: Any) -> None:
    """Record the version of the file of backend, if fsspec can request it."""
    manager, opened = _find_file(backend)
    # The request fails if only netCDF-C has the credentials. The file is then pinned.
    with suppress(Exception):
        if location := _locate_object(manager, opened):
            if _INFO_ATTRIBUTE not in vars(manager):
                vars(manager)[_INFO_ATTRIBUTE] = None  # A failed request is not repeated for each variable.
                vars(manager)[_INFO_ATTRIBUTE] = _read_object_info(opened, *location)
                _name_earlier_version(manager, opened)
            vars(backend).setdefault(_INFO_ATTRIBUTE, vars(manager)[_INFO_ATTRIBUTE])


def _name_earlier_version(manager: Any, opened: Any) -> None:
    """The pickle of a file of s3fs omits its version_id, but keeps one that is a part of its path."""
    if (version_id := getattr(opened, "version_id", None)) and "?versionId=" not in opened.path:
        opened.fs.invalidate_cache(opened.path)
        with suppress(FileNotFoundError):
            if opened.fs.info(opened.path).get("VersionId") == version_id:
                return  # A URL with a query could not be stored.
        manager._args = (opened.fs.open(f"{opened.path}?versionId={version_id}"), *manager._args[1:])


def get_object_info(backend: Any) -> ObjectInfo | HttpFileInfo | None:
    return getattr(backend, _INFO_ATTRIBUTE, None)


def check_object_version(backend: Any) -> str | None:
    """Compare the file of backend with the result of record_object_info, if any. Return its ETag or time."""
    info = get_object_info(backend)
    if info and (location := _locate_object(*_find_file(backend))):
        return FileObjectSource(backend, *location, info).check_version()
    return None


def get_recorded_identity(backend: Any) -> ReaderIdentity | None:
    return getattr(backend, _IDENTITY_ATTRIBUTE, None)


def _locate_object(manager: Any, opened: Any) -> tuple[Any, str] | None:
    """Return the file system and path of a file of fsspec, or of a URL that netCDF-C reads by ranges."""
    opener = get_opener(manager)
    owner = getattr(opener, "__self__", opener)
    # A cache of fsspec has the attribute of its target, but must not depend on the server.
    if isinstance(opened, str) and getattr(type(owner), "async_impl", False):
        return owner, opened
    if isinstance(opened, str) and (match := BYTE_RANGE_URL_PATTERN.fullmatch(opened)):
        with suppress(ImportError):
            return import_module("fsspec").filesystem("http"), match[1]
    return (opened.fs, opened.path) if hasattr(opened, "fs") and hasattr(opened, "path") else None


def _read_object_info(opened: Any, file_system: Any, path: str) -> ObjectInfo | HttpFileInfo:
    fields = getattr(opened, "details", None) or {}
    if not make_object_info(fields).version:
        file_system.invalidate_cache(path)
        with translate_request_errors(path):
            fields = file_system.info(path)
    is_http = path.startswith(("http://", "https://"))
    return request_http_info(fields, file_system, path) if is_http else make_object_info(fields)


def _find_file(backend: Any) -> tuple[Any, Any]:
    """Return the file manager of backend and what it opens, as far as it has them."""
    manager = getattr(getattr(backend, "datastore", None), "_manager", None) or getattr(
        backend, "manager", None
    )
    # All of xarray's NetCDF backends pass the path as the first argument of a file manager.
    return manager, next(iter(getattr(manager, "_args", ())), None)


def make_source_node(reader: Any, tiles: Grid) -> Source:
    with combine_clock_waits():
        source, stored_chunks = make_reader_source(reader, tiles)
    dtype_code = encode_dtype(reader.dtype.newbyteorder("="))
    is_verified = getattr(source, "detects_changes", False)
    return Source(tuple(reader.shape), dtype_code, pack_source(source), stored_chunks or tiles, is_verified)


def attach_fingerprint(reader: Any, fingerprint: FileFingerprint) -> None:
    """For a file that was opened without the patches, after fingerprint was taken."""
    vars(_find_file(get_wrapper_chain(reader)[-1])[0])[FINGERPRINT_ATTRIBUTE] = fingerprint


def make_reader_source(reader: Any, tiles: Grid | None = None) -> tuple[object, Grid | None]:
    """Return the source for a reader for which is_file_reader holds, and its stored chunks if known."""
    *wrappers, backend = get_wrapper_chain(reader)
    if (stored := find_zarr_array(backend)) is not None:
        return _wrap_source(get_opened_source(stored), get_chunk_grid(stored), wrappers, backend)
    datastore = getattr(backend, "datastore", None)
    manager, path = _find_file(backend)
    if location := _locate_object(manager, path):
        return _make_file_object_source(reader, tiles, backend, *location), None
    if (
        not is_xarray_object(backend)
        or not isinstance(path, str)
        or not os.path.isabs(path)
        or os.path.isdir(path)
    ):
        identity = get_recorded_identity(backend) or identify_reader(backend)
        is_pinned = not _has_versioned_inputs(backend, identity)
        converted = _pin_reader(reader, tiles) if is_pinned else _convert_reader(reader)
        return _make_backend_source(converted, identity, backend, manager, path), None
    fingerprint = _take_opened_fingerprint(manager, path)
    name = getattr(backend, "variable_name", "")
    variable_path = os.path.join("/", getattr(datastore, "_group", None) or "", name)
    variable = opened_variables.get({}).get(name)
    if variable is None or not variable.encoding.get("chunksizes") or has_external_links(fingerprint):
        fingerprint = add_source_files(fingerprint, variable_path)
    if type(backend).__name__ != "NetCDF4ArrayWrapper":
        # The backend opens the path that it was given, so the fingerprint must follow the same links.
        converted = _convert_reader(reader)
        is_closing = converted is not reader and type(convert_backend(backend)) is not BackendVariable
        closer = None if is_closing else datastore or manager
        return FileSource(converted, fingerprint.path, closer, fingerprint._replace(path=path)), None
    is_auto_complex = bool(manager._kwargs.get("auto_complex"))
    if variable is not None:
        chunk_shape, filters = variable.encoding.get("chunksizes"), variable.encoding
    else:
        with backend.datastore.lock:
            stored = backend.get_array(needs_lock=False)
            chunk_shape, filters = stored.chunking(), stored.filters()
    hdf5_shape = backend.shape if has_known_filters(filters, backend.dtype) else None
    source = NetcdfSource(fingerprint, variable_path, is_auto_complex, hdf5_shape)
    return _wrap_source(source, get_netcdf_chunks(backend.shape, chunk_shape), wrappers, backend)


def _has_versioned_inputs(backend: Any, identity: ReaderIdentity) -> bool:
    if identity.remote_raster:
        return identity.remote_raster.is_versioned
    return bool(identity.fingerprints) and type(backend).__module__.startswith(_FINGERPRINTED_ENGINES)


def _make_file_object_source(
    reader: Any, tiles: Grid | None, backend: Any, file_system: Any, path: str
) -> object:
    manager, opened = _find_file(backend)
    info = get_object_info(backend) or get_object_info(manager)
    if isinstance(opened, str):
        # A raster may have further files.
        reader = _pin_reader(reader, tiles)
        reader = FileObjectSource(reader, file_system, path, info) if info else reader
        identity = get_recorded_identity(backend) or identify_reader(backend)
        return _make_backend_source(reader, identity, backend, manager, opened)
    info = info or _read_object_info(opened, file_system, path)
    if info.version:
        return FileObjectSource(_convert_reader(reader), file_system, path, info)
    return FileObjectSource(_pin_reader(reader, tiles), file_system, path, info, is_reopened=True)


def _make_backend_source(
    reader: Any, identity: ReaderIdentity, backend: Any, manager: Any, path: Any
) -> BackendSource:
    if (fingerprint := getattr(manager, FINGERPRINT_ATTRIBUTE, None)) is not None:
        identity = identity._replace(fingerprints=(fingerprint, *identity.fingerprints))
    manager = manager if isinstance(path, str | os.PathLike) else None
    backend = backend.backend if isinstance(backend, IdentifiedArray) else backend
    state = capture_reader_state(backend)
    omitted: list[OmittedArray] = []
    if state is not None and (captured := capture_user_object((reader, manager), omitted)):
        reader, manager = CapturedReader(captured, tuple(dict.fromkeys(omitted))), None
    credentials = capture_gdal_credentials(backend) if identity.remote_raster else None
    return BackendSource(reader, identity, manager, state, capture_gdal_options(backend), credentials)


def _take_opened_fingerprint(manager: Any, path: str) -> FileFingerprint:
    if not os.path.isfile(path):
        raise SourceChangedError(f"{path} was removed after it was opened; open it again")
    fingerprint: FileFingerprint | None = vars(manager).get(FINGERPRINT_ATTRIBUTE)
    return fingerprint or take_fingerprint(os.path.realpath(path))


def _wrap_source(
    source: ZarrSource | NetcdfSource, chunks: Grid, wrappers: list[Any], backend: Any
) -> tuple[object, Grid | None]:
    """Reproduce wrappers over source. The common ones spare the executors the import of xarray."""
    reader = convert_wrappers(wrappers, source, backend.shape)
    if reader is source or (type(reader) is DecodedSource and reader.source is source):
        return reader, chunks
    if reader is None:
        reader = _copy_wrappers(wrappers, source, backend)
    return ReaderSource(reader, source.path, source.detects_changes), None


def _copy_wrappers(wrappers: list[Any], source: Any, backend: Any) -> Any:
    reader = DirectZarrArray(source, backend.shape, backend.dtype)
    for wrapper in map(copy.copy, reversed(wrappers)):
        wrapper.array, reader = reader, wrapper
    return reader


def _pin_reader(reader: Any, tiles: Grid | None) -> Any:
    *wrappers, backend = get_wrapper_chain(reader)
    source = pin_backend(backend, convert_backend(backend), tiles)
    return convert_wrappers(wrappers, source, backend.shape) or _copy_wrappers(wrappers, source, backend)


def _convert_reader(reader: Any) -> Any:
    *wrappers, backend = get_wrapper_chain(reader)
    return convert_wrappers(wrappers, convert_backend(backend), backend.shape) or reader

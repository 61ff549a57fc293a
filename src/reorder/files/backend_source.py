"""The source of a reader that another library implements, and whose inputs can only be inferred."""

import contextlib
import io
import os
import re
import secrets
import sys
from collections.abc import Iterable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass
from functools import cache
from itertools import filterfalse
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

import cloudpickle
import numpy as np
from numpy.typing import NDArray

from reorder.driver.call_site import registered_setups
from reorder.driver.frontend.session import get_session
from reorder.errors import SourceChangedError
from reorder.files.gdal_options import GdalCredentials, GdalOptions, apply_gdal_options
from reorder.files.netcdf_source import netcdf_read_lock
from reorder.files.posix.fingerprints import (
    ChangeThresholds,
    FileFingerprint,
    check_absence,
    combine_clock_waits,
    find_change_thresholds,
    make_change_error,
    take_fingerprint,
)
from reorder.files.remote_rasters import RemoteRaster, identify_remote_raster, is_vrt_name, open_source
from reorder.files.source_protocol import VersionedSource
from reorder.primitives.source_io import read_counter
from reorder.user_code.assigned_globals import pickle_assigned_globals
from reorder.user_code.cache_entries import entry_filter, list_plain_data
from reorder.user_code.code_pickling import pickle_with_modules
from reorder.user_code.package_scope import is_platform_module
from reorder.user_code.package_state import PackageState
from reorder.user_code.user_modules import get_package_name

_MAX_PATH_LENGTH = 4096
_MAX_SCANNED_ENTRIES = 100_000
"""Of the home directory, the working directory and their parents, which a reader may name but not read."""
_PATH_SEPARATORS = re.compile(r'://|/vsi[a-z0-9]+/|[:!"{}]')
"""They surround a path in names such as zip://a.zip!b.tif and NETCDF:"a.nc":t."""

_SIDECAR_SUFFIXES = (".aux", ".aux.xml", ".msk", ".ovr")
"""GDAL looks for these beside a raster. They hold its nodata value, its mask and its overviews."""
_STORABLE_ENGINES = ("cfgrib", "rioxarray")
"""A coordinator may store their readers, and the state of a package can hold credentials."""

_opened_paths: ContextVar[set[str] | None] = ContextVar("reorder_opened_paths", default=None)


class ReaderIdentity(NamedTuple):
    """What is known about the inputs of a reader at its opening."""

    token: bytes
    """Unique, so that no result is reused for another opening."""
    fingerprints: tuple[FileFingerprint, ...]
    """Of each file that the reader names. The paths are absolute, and follow the reader's symbolic links."""
    paths: tuple[str, ...]
    """The resolved paths of those files."""
    directory: str | None
    """The working directory, if the reader has a name that is relative to it."""
    change_thresholds: tuple[tuple[str, int | ChangeThresholds], ...] = ()
    """For each directory that the reader names, the ctime after which a file below it counts as changed."""
    absent_paths: tuple[str, ...] = ()
    """Files that the reader would use if they existed."""
    remote_raster: RemoteRaster | None = None
    input_directories: tuple[str, ...] = ()
    """The resolved directories below which the reader presumably opens files."""

    @contextlib.contextmanager
    def check_read(self) -> Iterator[None]:
        """Resolve relative names as at the opening, and raise afterwards if a named file has changed."""
        read_counter.has_unverified_read = True
        with contextlib.ExitStack() as stack:
            for fingerprint in self.fingerprints:
                stack.callback(fingerprint.check)
            stack.callback(check_absence, filterfalse(_holds_only_statistics, self.absent_paths))
            if self.directory is not None:
                if not os.path.isdir(self.directory):
                    raise SourceChangedError(
                        f"the directory {self.directory}, in which a file was opened by a relative path, "
                        "was removed or is not visible on this host; open the file again"
                    )
                stack.enter_context(contextlib.chdir(self.directory))
            if self.remote_raster is not None:
                stack.enter_context(self.remote_raster.check_versions_afterwards())
            if self.change_thresholds:
                _install_audit_hook()
                stack.callback(self._check_opened_files, opened_paths := set[str]())
                stack.callback(_opened_paths.reset, _opened_paths.set(opened_paths))
            yield

    def _check_opened_files(self, paths: Iterable[str]) -> None:
        for path in filter(os.path.isfile, paths):
            for directory, threshold in self.change_thresholds:
                if not path.startswith(directory + os.sep):
                    continue
                thresholds = ChangeThresholds(threshold) if isinstance(threshold, int) else threshold
                if os.stat(path).st_ctime_ns > thresholds.select_threshold(path):
                    raise make_change_error(path, exists=True)


def _holds_only_statistics(path: str) -> bool:
    """GDAL saves statistics in the file that can also set the nodata value, which tasks mask."""
    return (
        path.endswith(".aux.xml")
        and os.path.isfile(path)
        and b"nodata" not in Path(path).read_bytes().lower()
    )


@cache
def _install_audit_hook() -> None:
    def record_opening(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and (paths := _opened_paths.get()) is not None:
            path, _, flags = arguments
            if not isinstance(path, int) and not flags & os.O_ACCMODE:
                name = os.path.abspath(os.fsdecode(path))
                paths.update(() if name.endswith((".py", ".pyc")) else [name])

    sys.addaudithook(record_opening)


class _NameCollector(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__(io.BytesIO())
        self.names: set[str] = set()

    def persistent_id(self, value: object) -> int | None:
        if isinstance(value, os.PathLike) or (
            isinstance(value, str | bytes) and len(value) < _MAX_PATH_LENGTH
        ):
            self.names.add(os.fsdecode(value).removeprefix("file://"))
            return 0
        # The names in code are not inputs of the reader, and the elements of an array are no names.
        if isinstance(value, type | np.ndarray):
            return 0
        # The directory of a cache of fsspec changes with each download.
        return 0 if any(base.__name__ == "CachingFileSystem" for base in type(value).__mro__) else None


def _find_paths(name: str) -> list[str]:
    """Return the existing path that name is, or else the files that it embeds, such as an archive."""
    if os.path.exists(path := os.path.expanduser(name)):
        return [path]
    parts = _PATH_SEPARATORS.split(name)
    paths = [Path(part) for part in parts if len(parts) > 1 and "." in part]
    return [str(item) for path in paths for item in (path, *path.parents) if os.path.isfile(item)]


def list_raster_files(dataset: Any, visited: set[str]) -> set[str]:
    """Return the files that GDAL reads for a dataset of rasterio: sidecars, and the sources of a VRT."""
    names = set(dataset.files) - visited
    visited |= names
    for name in names:
        if name != dataset.name and is_vrt_name(name):
            with contextlib.suppress(OSError), open_source(name) as source:
                list_raster_files(source, visited)
    return visited


def _is_general(directory: str) -> bool:
    return any(Path(item).is_relative_to(directory) for item in (os.path.expanduser("~"), os.getcwd()))


def _get_max_entry_count(directory: str) -> float:
    return _MAX_SCANNED_ENTRIES if _is_general(directory) else inf


def identify_reader(reader: object) -> ReaderIdentity:
    """Fingerprint every file whose path is part of the state of reader, which must be picklable."""
    (collector := _NameCollector()).dump(reader)
    remote_raster, token = None, secrets.token_bytes(16)
    if is_raster := type(reader).__module__.startswith("rioxarray."):
        raster_files = list_raster_files(dataset := vars(reader)["manager"].acquire(), set())
        collector.names |= raster_files
        remote_raster = identify_remote_raster(dataset, [*dataset.files, *sorted(raster_files)], token)
    names = sorted({path for name in collector.names for path in _find_paths(name)})
    files = list(dict.fromkeys(os.path.abspath(name) for name in names if os.path.isfile(name)))
    directories = {os.path.abspath(name) for name in names if os.path.isdir(name)} - {os.sep}
    with combine_clock_waits():
        fingerprints = tuple(map(take_fingerprint, files))
        thresholds = tuple(
            (path, find_change_thresholds(path, _get_max_entry_count(path))) for path in sorted(directories)
        )
    directory = None if all(map(os.path.isabs, names)) else os.getcwd()
    paths = tuple(map(os.path.realpath, files))
    sidecar_paths = [path + suffix for path in files for suffix in _SIDECAR_SUFFIXES] if is_raster else []
    absent_paths = tuple(path for path in sidecar_paths if not os.path.exists(path))
    # The name of an attribute, such as "data", may equal that of an unrelated directory.
    inputs = [os.path.realpath(name) for name in names if os.path.isdir(name) and not name.isidentifier()]
    return ReaderIdentity(
        token,
        fingerprints,
        paths,
        directory,
        thresholds,
        absent_paths,
        remote_raster,
        tuple(filterfalse(_is_general, inputs)),
    )


def capture_reader_state(backend: object) -> tuple[bytes, ...] | None:
    """Return the program's changes to the installed packages that the array of an engine can use."""
    module_name = type(backend).__module__
    if get_package_name(module_name) in _STORABLE_ENGINES or (
        is_platform_module(module_name) and module_name != "__main__"
    ):
        return None
    # Only the manifest is used, and a cached result that is plain data adds nothing to it.
    token = entry_filter.set(lambda _, entry: list_plain_data(entry) is None)
    try:
        _, manifest = pickle_with_modules(backend)
    finally:
        entry_filter.reset(token)
    assignments = pickle_assigned_globals(manifest, registered_setups.get(get_session(), ()))
    return assignments.lasting, assignments.per_task[0]


@dataclass(frozen=True)
class BackendSource(VersionedSource):
    """The reader may have inputs that identity lacks, so a launch that reads it commits before it returns."""

    reader: Any
    identity: ReaderIdentity
    manager: Any = None
    """Its method close closes the file, which would otherwise keep a lock."""
    assignments: tuple[bytes, ...] | None = None
    """The result of capture_reader_state."""
    gdal_options: GdalOptions = ()
    gdal_credentials: GdalCredentials | None = None

    @property
    def paths(self) -> tuple[str, ...]:
        remote_raster = self.identity.remote_raster
        remote_paths = remote_raster.paths if remote_raster else ()
        return (*self.identity.paths, *self.identity.input_directories, *remote_paths)

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        packages, replacement = PackageState.instance, contextlib.ExitStack()
        if packages is not None and self.assignments is not None:
            replacement.enter_context(packages.replace_assignments(self.assignments))
        options = self.gdal_options + (self.gdal_credentials.options if self.gdal_credentials else ())
        is_netcdf = getattr(getattr(self.manager, "_opener", None), "__module__", "").startswith("netCDF4")
        lock = netcdf_read_lock if is_netcdf else contextlib.nullcontext()
        with lock, replacement, apply_gdal_options(options), self.identity.check_read():
            try:
                if (raster := self.identity.remote_raster) is not None and self.manager is not None:
                    values = raster.read_window(self.identity.token, self.manager, self._read_values, slices)
                else:
                    values = self._read_values(slices)
            finally:
                if self.manager is not None:
                    self.manager.close()
        read_counter.add_bytes(values.nbytes)
        return values

    def _read_values(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        return np.asarray(self.reader[slices])

"""Reads one variable of a NetCDF file inside a task, without importing xarray."""

import fcntl
import os
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dataclasses import dataclass, replace
from functools import partial
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.errors import CorruptSourceError, SourceChangedError
from reorder.files.hdf5_chunks import get_dataset, read_dataset
from reorder.files.netcdf3_header import check_file_length
from reorder.files.posix.fingerprints import FileFingerprint, read_status
from reorder.files.source_protocol import VersionedSource
from reorder.primitives.source_io import open_file_cache, read_counter
from reorder.protocol.grid import Grid, Region, make_regular_chunks

CONTIGUOUS_READ_ELEMENTS = 1 << 16
"""A shorter read from a variable without chunks costs mainly the call and the seek."""

netcdf_read_lock = threading.RLock()
"""netCDF-C is not thread-safe, and the threads of a client share open_file_cache and the file managers."""


def get_xarray_lock() -> AbstractContextManager[Any]:
    """Return the lock under which xarray uses netCDF-C. Acquire netcdf_read_lock first."""
    return getattr(sys.modules.get("xarray.backends.netCDF4_"), "NETCDF4_PYTHON_LOCK", nullcontext())


@contextmanager
def check_file_read(fingerprint: FileFingerprint) -> Iterator[None]:
    """Name the file in the errors of a library that reads it, and raise afterwards if it has changed."""
    try:
        yield
    except (RuntimeError, OSError, KeyError, IndexError) as error:
        if isinstance(error, CorruptSourceError | SourceChangedError) or (
            isinstance(error, OSError) and (error.errno or 0) > 0
        ):
            raise
        raise CorruptSourceError(f"cannot decode {fingerprint.path}: {error}") from error
    finally:
        fingerprint.check()


@dataclass(frozen=True)
class NetcdfSource(VersionedSource):
    """The stored values that a variable had when its file was opened."""

    fingerprint: FileFingerprint
    variable_path: str
    is_auto_complex: bool
    hdf5_shape: tuple[int, ...] | None = None
    """The shape of a variable that h5py can read, which opens a file without reading all its metadata."""

    @property
    def path(self) -> str:
        return self.fingerprint.path

    @property
    def paths(self) -> tuple[str, ...]:
        return self.path, *self.fingerprint.resolve_source_paths()

    @property
    def detects_changes(self) -> bool:
        return True

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        with check_file_read(self.fingerprint), netcdf_read_lock, get_xarray_lock():
            values = None
            # The NetCDF library reports a failure, or succeeds if it has the file open in the same HDF5.
            # A stored description may come from an installation that had h5py.
            with suppress(OSError, ModuleNotFoundError):
                values = self._read_with_h5py(slices) if self.hdf5_shape else None
            if values is None:
                values = self._read_with_netcdf(slices)
        read_counter.add_bytes(values.nbytes)
        return values

    def _read_with_h5py(self, slices: tuple[slice, ...]) -> NDArray[Any] | None:
        import h5py

        open_file = partial(self._open_file, h5py.File)
        with open_file_cache.use_file(("h5py", self.fingerprint.version), open_file) as file:
            dataset = get_dataset(file, self.variable_path)
            # NetCDF pads a variable that is shorter than its unlimited dimension.
            return read_dataset(dataset, slices) if dataset.shape == self.hdf5_shape else None

    def _read_with_netcdf(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        open_file = partial(self._open_file, partial(open_netcdf, is_auto_complex=self.is_auto_complex))
        with open_file_cache.use_file(self.fingerprint.version, open_file) as file:
            return read_variable(file, self.variable_path, slices)

    def check_region(self, region: Region) -> None:
        """Raise SourceChangedError if reading region would."""
        self.fingerprint.check()

    def identify_region(self, region: Region) -> object:
        """See input_keys.IdentifiableSource."""
        self.fingerprint.check()
        status = read_status(self.path)
        if status.st_ctime_ns > max(self.fingerprint.opening_time, self.fingerprint.change_time or 0):
            return None
        return (
            replace(self, fingerprint=self.fingerprint._replace(opening_time=0)),
            status.st_ino,
            status.st_ctime_ns,
        )

    def _open_file(self, open_path: Callable[[str], Any]) -> Any:
        file = open_path(self.path)
        try:
            self.fingerprint.check()
        except BaseException:
            file.close()
            raise
        if open_file_cache.is_enabled:
            _release_file_lock(self.path)
        return file


def open_netcdf(path: str, is_auto_complex: bool) -> Any:
    import netCDF4  # The import takes 0.1 s, which executors that read only Zarr do not pay.

    check_file_length(path)
    return netCDF4.Dataset(path, auto_complex=is_auto_complex)


def read_variable(file: Any, variable_path: str, slices: tuple[slice, ...]) -> NDArray[Any]:
    """Return the stored values, without the decoding of the netCDF4 library."""
    variable = file[variable_path]
    variable.set_auto_maskandscale(False)
    variable.set_auto_chartostring(False)
    return np.asarray(variable[slices or ...])


def get_netcdf_chunks(shape: tuple[int, ...], chunk_shape: Any) -> Grid:
    """Return the units in which a variable is read. chunk_shape is no sequence if it has no chunks."""
    if not isinstance(chunk_shape, list | tuple):
        chunk_shape = [
            max(1, CONTIGUOUS_READ_ELEMENTS // max(1, prod(shape[axis + 1 :]))) for axis in range(len(shape))
        ]
    return tuple(map(make_regular_chunks, shape, chunk_shape))


def _release_file_lock(path: str) -> None:
    """Release HDF5's shared lock, which would make other programs' writes fail while the file is cached."""
    for name in os.listdir("/proc/self/fd"):
        with suppress(OSError):
            if os.readlink(f"/proc/self/fd/{name}") == path:
                fcntl.flock(int(name), fcntl.LOCK_UN)

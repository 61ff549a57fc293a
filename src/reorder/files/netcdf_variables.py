"""Read one variable through the public interface of a NetCDF library. The caller detects changed files.

Stored array descriptions name these classes and their attributes.
"""

import gzip
import sys
from dataclasses import dataclass
from functools import cached_property
from importlib import import_module
from importlib.util import find_spec
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.files.netcdf_source import get_xarray_lock, netcdf_read_lock, open_netcdf, read_variable


@dataclass(frozen=True)
class ScipyVariable:
    path: str
    name: str

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        is_compressed = self.path.endswith(".gz")
        with (
            (gzip.open if is_compressed else open)(self.path, "rb") as stream,
            import_module("scipy.io").netcdf_file(stream, mmap=not is_compressed) as file,
        ):
            # No view of the mapping may remain when the file is closed.
            dtype = file.variables[self.name].data.dtype.newbyteorder("=")
            return np.array(file.variables[self.name].data[slices], dtype)


@dataclass(frozen=True)
class Netcdf4Variable:
    path: str
    variable_path: str
    is_auto_complex: bool

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        with netcdf_read_lock, get_xarray_lock(), open_netcdf(self.path, self.is_auto_complex) as file:
            return read_variable(file, self.variable_path, slices)


@dataclass(frozen=True)
class H5netcdfVariable:
    file: Any
    """A path, or an open file of fsspec."""
    variable_path: str
    options: dict[str, Any]
    """Of h5netcdf.File."""

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        try:
            return self._read_values(slices)
        except OSError:
            # The import registers filters with HDF5.
            if "hdf5plugin" in sys.modules or not find_spec("hdf5plugin"):
                raise
        import_module("hdf5plugin")
        return self._read_values(slices)

    def _read_values(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        if not isinstance(self.file, str):
            return np.asarray(self.get_variable()[slices])
        # An open HDF5 file holds a lock that would make the user's next write to it fail.
        with self._open_dataset() as dataset:
            return np.asarray(dataset[self.variable_path][slices])

    def get_variable(self) -> Any:
        """Only for a file of fsspec, which stays open."""
        return self._remote_dataset[self.variable_path]

    @cached_property
    def _remote_dataset(self) -> Any:
        return self._open_dataset()

    def _open_dataset(self) -> Any:
        return import_module("h5netcdf").File(self.file, "r", **self.options)

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.file, self.variable_path, self.options)

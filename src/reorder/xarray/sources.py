"""Turns the lazy reader of an opened variable into a source for tasks, which detects changed files."""

import copy
import os
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xarray.backends.common import BackendArray
from xarray.backends.zarr import ZarrArrayWrapper
from xarray.core import indexing

from reorder.errors import CorruptSourceError
from reorder.files.posix.fingerprints import FileFingerprint, take_fingerprint
from reorder.files.zarr_metadata import get_local_directory, make_source
from reorder.files.zarr_source import ZarrSource

_TRANSPARENT_WRAPPERS = (
    indexing.ImplicitToExplicitIndexingAdapter,
    indexing.CopyOnWriteArray,
    indexing.MemoryCachedArray,
)


class DirectZarrArray(BackendArray):
    """Takes the place of zarr-python below xarray's lazy indexing and decoding."""

    def __init__(self, source: ZarrSource) -> None:
        self.source = source
        self.shape = source.layout.shape
        self.dtype = source.layout.dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.BASIC, self._read)

    def _read(self, key: tuple[int | slice, ...]) -> Any:
        selections = [range(length)[entry] for length, entry in zip(self.shape, key, strict=True)]
        box = [
            slice(item, item + 1) if isinstance(item, int) else slice(item.start, max(item.start, item.stop))
            for item in selections
        ]
        steps: Any = [0 if isinstance(item, int) else slice(None, None, item.step) for item in selections]
        return self.source[tuple(box)][(*steps, ...)]


@dataclass(frozen=True)
class ReaderSource:
    """A reader that decodes as it reads. path is empty unless it reads a local file or directory."""

    reader: Any
    path: str = ""

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        return np.asarray(self.reader[slices])


@dataclass(frozen=True)
class FileSource:
    """A reader of one NetCDF file, which stays open only during a read."""

    reader: Any
    path: str
    datastore: Any
    fingerprint: FileFingerprint

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        try:
            try:
                return np.asarray(self.reader[slices])
            finally:
                # An open HDF5 file holds a lock that would make the user's next write to it fail.
                self.datastore.close()
        except (RuntimeError, OSError, KeyError) as error:
            if isinstance(error, OSError) and (error.errno or 0) > 0:
                raise
            raise CorruptSourceError(f"cannot decode {self.path}: {error}") from error
        finally:
            self.fingerprint.check()


def get_wrapper_chain(reader: Any) -> list[Any]:
    """Return reader and each array that it wraps, outermost first. The last one holds the data."""
    chain = [reader]
    while not isinstance(chain[-1], BackendArray) and hasattr(chain[-1], "array"):
        chain.append(chain[-1].array)
    return chain


def make_reader_source(chain: list[Any]) -> ZarrSource | ReaderSource | FileSource:
    """Return the source for a chain that ends in a BackendArray."""
    *wrappers, backend = chain
    if isinstance(backend, ZarrArrayWrapper):
        stored = backend.get_array()  # type: ignore[no-untyped-call]
        directory = get_local_directory(stored)
        if directory is None or stored.dtype.hasobject:
            return ReaderSource(chain[0])
        source = make_source(stored, directory)
        # A bare ZarrSource spares the executors the import of xarray, and one copy of the data.
        if all(map(_is_transparent, wrappers)):
            return source
        reader: Any = DirectZarrArray(source)
        for wrapper in map(copy.copy, reversed(wrappers)):
            wrapper.array, reader = reader, wrapper
        return ReaderSource(reader, directory)
    datastore = getattr(backend, "datastore", None)
    # All of xarray's NetCDF backends pass the path as the first argument of a CachingFileManager.
    path, *_ = getattr(getattr(datastore, "_manager", None), "_args", None) or [None]
    if not isinstance(path, str) or not os.path.isfile(path):
        return ReaderSource(chain[0])
    path = os.path.realpath(path)
    return FileSource(chain[0], path, datastore, take_fingerprint(path))


def _is_transparent(wrapper: Any) -> bool:
    if type(wrapper) is not indexing.LazilyIndexedArray:
        return type(wrapper) in _TRANSPARENT_WRAPPERS
    return all(
        isinstance(entry, slice) and range(length)[entry] == range(length)
        for entry, length in zip(wrapper.key.tuple, wrapper.array.shape, strict=True)
    )

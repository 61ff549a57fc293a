"""Pickles an xarray object without its distributed arrays, and without reading a file or running user code.

The pickle refers to each NumPy array and pandas index by a digest, so a large coordinate is written once.
"""

import io
import pickle
from collections.abc import Callable, Sequence
from functools import partial
from types import BuiltinFunctionType, FunctionType
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr
from xxhash import xxh3_128_hexdigest

from reorder.array.core.array import Array
from reorder.files.object_store.credentials import is_store_or_file_system
from reorder.primitives.public_pickles import remove_credentials
from reorder.xarray.objects import get_variables, is_distributed
from reorder.xarray.stored_objects import reduce_object

MAX_LOCAL_BYTES = 1 << 28
"""Per NumPy array. It is mutable, so it is hashed after each cell."""

_TRUSTED_PACKAGES = frozenset(
    {"builtins", "cftime", "collections", "copyreg", "datetime", "dateutil", "numcodecs", "numpy"}
    | {"pandas", "pyarrow", "pytz", "reorder", "xarray", "zarr", "zoneinfo"}
)
IndexDigests = dict[tuple[int, Any], tuple[Any, str]]
"""By the id and the names of an immutable index: the index, which keeps the id unique, and its digest."""


class BlobCollector:
    """The blobs of one moment of the program. A blob is serialized only if the caller asks for it."""

    def __init__(self, previous_indexes: IndexDigests) -> None:
        self.serializers: dict[str, Callable[[], bytes]] = {}
        self.indexes: IndexDigests = {}
        self._previous_indexes = previous_indexes
        self._buffers: dict[int, tuple[Any, str]] = {}

    def add_bytes(self, data: bytes) -> str:
        self.serializers[digest := xxh3_128_hexdigest(data)] = partial(bytes, data)
        return digest

    def add_index(self, index: Any) -> str:
        key = id(index), tuple(index.names)
        item = self.indexes.get(key) or self._previous_indexes.get(key)
        item = self.indexes[key] = item or (index, xxh3_128_hexdigest(_dump_value(index)))
        self.serializers[item[1]] = partial(_dump_value, index)
        return item[1]

    def add_buffer(self, values: Any) -> str:
        if id(values) not in self._buffers:
            if values.nbytes > MAX_LOCAL_BYTES:
                raise ValueError(f"nbytes={values.nbytes} of a NumPy array exceeds {MAX_LOCAL_BYTES}")
            content = xxh3_128_hexdigest(values.ravel().view(np.uint8))
            digest = xxh3_128_hexdigest(f"{values.dtype!r} {values.shape} {content}".encode())
            self._buffers[id(values)] = values, digest
            self.serializers[digest] = partial(_dump_value, values)
        return self._buffers[id(values)][1]


class _TrustedPickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        is_global = issubclass(type(value), type | FunctionType | BuiltinFunctionType)
        is_global |= type(value).__name__ == "cython_function_or_method"
        module_name = (value if is_global else type(value)).__module__ or "builtins"
        if module_name.partition(".")[0] not in _TRUSTED_PACKAGES or is_store_or_file_system(value):
            raise TypeError(f"an object of module_name={module_name!r} could run code or hold credentials")
        return NotImplemented


def _dump_value(value: object) -> bytes:
    _TrustedPickler(buffer := io.BytesIO(), 5).dump(value)
    return buffer.getvalue()


class _ObjectPickler(_TrustedPickler):
    def __init__(self, buffer: io.BytesIO, blobs: BlobCollector) -> None:
        super().__init__(buffer, 5)
        self.arrays: list[Array] = []
        self.digests: list[str] = []
        self._blobs = blobs
        self._encodings: dict[int, object] = {}

    def reducer_override(self, value: Any) -> Any:
        if type(value) not in (xr.Dataset, xr.DataArray, xr.DataTree):
            return super().reducer_override(value)
        if type(value) is not xr.DataTree:
            variables, indexes = get_variables(value), value.xindexes
            if not all(
                name in indexes or item._in_memory or is_distributed(item) for name, item in variables.items()
            ):
                raise TypeError("a variable is neither in memory nor distributed")
            self._encodings.update(
                (id(item.encoding), item.encoding) for item in (value, *variables.values())
            )
        if (reduced := reduce_object(value)) is NotImplemented:
            raise TypeError("an index is neither a PandasIndex nor a PandasMultiIndex")
        return reduced

    def persistent_id(self, value: Any) -> Any:
        value_type = type(value)
        if value_type is Array:
            self.arrays.append(value)
            return len(self.arrays) - 1
        if value_type is dict and id(value) in self._encodings and type(value.get("source")) is str:
            return {**value, "source": remove_credentials(value["source"])}
        if value_type is np.ndarray and not value.dtype.hasobject and value.nbytes > 1024:
            self.digests.append(self._blobs.add_buffer(value))
        elif issubclass(value_type, pd.Index):
            self.digests.append(self._blobs.add_index(value))
        else:
            return None
        return self.digests[-1]


def dump_object(data: object, blobs: BlobCollector) -> tuple[list[str], list[Array]]:
    """Return the digests of the blobs of data, of which the first is its pickle, and its arrays."""
    pickler = _ObjectPickler(buffer := io.BytesIO(), blobs)
    pickler.dump(data)
    return [blobs.add_bytes(buffer.getvalue()), *pickler.digests], pickler.arrays


class _ObjectUnpickler(pickle.Unpickler):
    arrays: Sequence[Array]
    read_blob: Callable[[str], bytes]

    def persistent_load(self, reference: Any) -> Any:
        if type(reference) is str:
            return pickle.loads(self.read_blob(reference))
        return self.arrays[reference] if type(reference) is int else reference


def load_object(digest: str, arrays: Sequence[Array], read_blob: Callable[[str], bytes]) -> Any:
    unpickler = _ObjectUnpickler(io.BytesIO(read_blob(digest)))
    unpickler.arrays, unpickler.read_blob = arrays, read_blob
    return unpickler.load()

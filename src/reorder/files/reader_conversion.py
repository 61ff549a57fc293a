"""Converts xarray's lazy reader of a variable into sources of this package.

A stored description must outlast the private classes of the xarray that was installed when it was written.
Those classes are recognized by name and only their attributes are read, so the same rules apply to a live
reader and to the records that files.stored_sources loads in its place.
"""

import os
from dataclasses import dataclass
from functools import partial
from importlib import import_module
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.files.decoding import (
    DecodedSource,
    Decoder,
    convert_to_native,
    decode_datetimes,
    decode_timedeltas,
    mask_values,
    unpack_values,
)
from reorder.files.indexed_sources import AxisKey, JoinedCharacters, OuterSelection, PointSelection
from reorder.files.netcdf_variables import H5netcdfVariable, Netcdf4Variable, ScipyVariable

FINGERPRINT_ATTRIBUTE = "_reorder_fingerprint"
"""Of a file manager that was created while a client was connected."""
RANGE_VARIABLES_ATTRIBUTE = "_reorder_range_variables"
"""Of the file manager of a classic file on HTTP: a Netcdf3RangeVariable for each name."""
_TRANSPARENT_WRAPPERS = ("ImplicitToExplicitIndexingAdapter", "CopyOnWriteArray", "MemoryCachedArray")
_CASTING_WRAPPERS: dict[str, Decoder] = {
    **dict.fromkeys(["BoolTypeArray", "BooleanTypeArray"], partial(np.asarray, dtype=np.dtype(bool))),
    "NativeEndiannessArray": convert_to_native,
}
_DECODERS: dict[str, tuple[Any, set[str]]] = {
    "_apply_mask": (mask_values, {"encoded_fill_values", "decoded_fill_value", "dtype"}),
    "_scale_offset_decoding": (unpack_values, {"scale_factor", "add_offset", "dtype"}),
    "decode_cf_datetime": (decode_datetimes, {"units", "calendar", "use_cftime", "time_unit"}),
    "decode_cf_timedelta": (decode_timedeltas, {"units", "time_unit"}),
}
"""By the name of a function of xarray: its replacement, and the keywords that the replacement knows."""


@dataclass(frozen=True)
class BackendVariable:
    """The array of another library's backend, read through the interface that xarray defines for those."""

    backend: Any

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        # Decoders modify their argument, which a backend may have cached.
        return np.array(self.backend[import_module("xarray.core.indexing").BasicIndexer(slices)])


def get_wrapper_chain(reader: Any) -> list[Any]:
    """Return reader and each array that it wraps, outermost first. The last one holds the data."""
    chain = [reader]
    while is_xarray_object(chain[-1]) and hasattr(chain[-1], "array"):
        chain.append(chain[-1].array)
    return chain


def is_xarray_object(value: Any) -> bool:
    return type(value).__module__.startswith("xarray.")


def find_range_variable(backend: Any) -> Any:
    manager = getattr(getattr(backend, "datastore", None), "_manager", None)
    return getattr(manager, RANGE_VARIABLES_ATTRIBUTE, {}).get(getattr(backend, "variable_name", None))


def convert_backend(backend: Any) -> Any:
    """Return a source of the values of backend."""
    name = type(backend).__name__ if is_xarray_object(backend) else ""
    if name not in ("H5NetCDFArrayWrapper", "NetCDF4ArrayWrapper", "ScipyArrayWrapper"):
        return BackendVariable(backend)
    if (variable := find_range_variable(backend)) is not None:
        return variable
    manager = backend.datastore._manager
    file = next(iter(getattr(manager, "_args", ())), None)
    if not hasattr(file, "fs") and not (isinstance(file, str) and os.path.isabs(file)):
        return BackendVariable(backend)
    if name == "ScipyArrayWrapper":
        return ScipyVariable(str(file), backend.variable_name)
    variable_path = os.path.join("/", backend.datastore._group or "", backend.variable_name)
    if name == "H5NetCDFArrayWrapper":
        return H5netcdfVariable(file, variable_path, dict(manager._kwargs))
    return Netcdf4Variable(str(file), variable_path, bool(manager._kwargs.get("auto_complex")))


def convert_wrappers(wrappers: list[Any], source: Any, shape: tuple[int, ...]) -> Any:
    """Return a source that does what wrappers do to source, or None if the class of one is unknown."""
    for wrapper in reversed(wrappers):
        name = type(wrapper).__name__
        if name == "LazilyIndexedArray":
            key = tuple(map(normalize_axis_key, wrapper.key.tuple, shape))
            if not all(map(_is_whole_axis, key, shape)):
                source = OuterSelection(source, key)
            shape = tuple(len(item) for item in key if not isinstance(item, int))
        elif name == "LazilyVectorizedIndexedArray":
            points = tuple(map(_normalize_indices, wrapper.key.tuple, shape))
            source = PointSelection(source, points) if points else source
            shape = np.broadcast_shapes(*(item.shape for item in points))
        elif name == "StackedBytesArray":
            source, shape = JoinedCharacters(source), shape[:-1]
        elif name == "_ElementwiseFunctionArray" or name in _CASTING_WRAPPERS:
            decoder = _CASTING_WRAPPERS.get(name) or convert_decoder(wrapper.func)
            source, decoders = (
                (source.source, source.decoders) if type(source) is DecodedSource else (source, ())
            )
            source = DecodedSource(source, (*decoders, decoder))
        elif name not in _TRANSPARENT_WRAPPERS:
            return None
    return source


def normalize_axis_key(key: Any, length: int) -> AxisKey:
    if isinstance(key, slice):
        return range(length)[key]
    return _normalize_indices(key, length) if np.ndim(key) else range(length)[key]


def _normalize_indices(indices: NDArray[Any], length: int) -> NDArray[np.intp]:
    return np.where(indices < 0, indices + length, indices).astype(np.intp)


def _is_whole_axis(key: AxisKey, length: int) -> bool:
    return isinstance(key, range) and key == range(length)


def convert_decoder(function: Decoder) -> Decoder:
    if not isinstance(function, partial) or function.args:
        return function
    replacement, keywords = _DECODERS.get(getattr(function.func, "__name__", ""), (None, set()))
    if replacement is None or not keywords >= function.keywords.keys():
        return function
    return partial(replacement, **function.keywords)

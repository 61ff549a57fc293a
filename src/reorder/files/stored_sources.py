"""Loads a stored source whose pickle holds private objects of xarray or zarr-python.

Their layout changes between releases. So each is loaded as a record of its attributes, from which a source
of this package, or an object with a public constructor, is built. The library never sees the state.
"""

import io
import pickle
from dataclasses import replace
from functools import cache
from importlib import import_module
from typing import Any, NoReturn

import cloudpickle
from xarray.backends import CachingFileManager
from xarray.backends.locks import SerializableLock
from zarr.core.metadata import ArrayV2Metadata, ArrayV3Metadata

from reorder.files.decoding import DecodedSource
from reorder.files.reader_conversion import (
    BackendVariable,
    convert_backend,
    convert_decoder,
    convert_wrappers,
    get_wrapper_chain,
)
from reorder.files.zarr_metadata import GeneralCodec
from reorder.primitives.network_access import network_access
from reorder.user_code.class_loading import ProtectingUnpickler

_READER_MODULE = "reorder.xarray.compat.readers"
_RECORDED_MODULES = (
    *("xarray.backends.h5netcdf_", "xarray.backends.netCDF4_", "xarray.backends.scipy_"),
    *("xarray.coding.", "xarray.core.indexing"),
    *("zarr.codecs.", "zarr.core.chunk_grids", "zarr.core.chunk_key_encodings", "zarr.core.metadata."),
)
_ZARR_ENUMERATIONS = ("BloscCname", "BloscShuffle", "Endian", "ShardingCodecIndexLocation")


class _Record:
    """Stands for the class or function of the same module and name."""

    def __setstate__(self, state: Any) -> None:
        if type(self).__name__ == "PickleableFileManager":
            state = {"_args": state[1], "_kwargs": state[4]}
        # The state of a class with slots is a pair.
        for attributes in state if isinstance(state, tuple) else [state]:
            vars(self).update(attributes or {})

    @property
    def tuple(self) -> Any:
        """Of an indexer."""
        return vars(self)["_key"]

    def __reduce__(self) -> NoReturn:
        raise pickle.PicklingError(f"{type(self).__name__} was not converted")


@cache
def _make_record_type(module: str, name: str) -> type[_Record]:
    return type(name, (_Record,), {"__module__": module})


class _FileManager(CachingFileManager[Any]):
    """For the reader of another library, which needs a working manager."""

    def __setstate__(self, state: Any) -> None:
        opener, args, mode, options, lock, manager_id = state[:6]
        CachingFileManager.__init__(
            self, opener, *args, mode=mode, kwargs=options, lock=lock, manager_id=manager_id
        )


class _Lock(SerializableLock):
    def __setstate__(self, state: Any) -> None:
        SerializableLock.__init__(self, *(state if isinstance(state, tuple) else [state]))


class _GeneralCodec:
    def __new__(cls, record: Any) -> Any:
        fields = vars(record)
        common = {"shape": fields["shape"], "fill_value": fields["fill_value"], "attributes": {}}
        if type(record).__name__ == "ArrayV2Metadata":
            names = ("chunks", "compressor", "dtype", "filters", "order")
            return GeneralCodec(ArrayV2Metadata(**common, **{name: fields[name] for name in names}))
        return GeneralCodec(
            ArrayV3Metadata(
                **common,
                data_type=fields["data_type"],
                chunk_grid={"name": "regular", "configuration": {"chunk_shape": fields["shape"]}},
                chunk_key_encoding={"name": "default"},
                codecs=list(map(_convert_codec, fields["codecs"])),
                dimension_names=None,
            )
        )


def _convert_codec(codec: Any) -> Any:
    if not isinstance(codec, _Record):
        return codec
    fields = {name: value for name, value in vars(codec).items() if not name.startswith("_")}
    if "configuration" in fields:
        return fields
    if "codec_config" in fields:
        return {"name": f"numcodecs.{fields['codec_config']['id']}", "configuration": fields["codec_config"]}
    return getattr(import_module("zarr.codecs"), type(codec).__name__)(**fields)


class SourceUnpickler(ProtectingUnpickler):
    has_records = True

    @classmethod
    def load_source(cls, data: bytes) -> Any:
        try:
            source = _convert_source(cls(io.BytesIO(data)).load())
            cloudpickle.dumps(source)
        except (pickle.PickleError, AttributeError, LookupError, TypeError):
            # Another library's reader holds such objects itself, or their classes are unknown.
            (unpickler := cls(io.BytesIO(data))).has_records = False
            return unpickler.load()
        return source

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == ("reorder.primitives.remote", "load_remote_source"):
            return _load_remote_source
        if module.startswith("xarray.") and name in ("CachingFileManager", "SerializableLock"):
            return _FileManager if name == "CachingFileManager" else _Lock
        if self.has_records:
            if (module, name) == (GeneralCodec.__module__, GeneralCodec.__name__):
                return _GeneralCodec
            if module.startswith("zarr.") and name in _ZARR_ENUMERATIONS:
                return str
            is_manager = module.startswith("xarray.") and name == "PickleableFileManager"
            if is_manager or (module.startswith(_RECORDED_MODULES) and not name.islower()):
                return _make_record_type(module, name)
            if module.startswith(_RECORDED_MODULES):
                return _Function(module, name)
        return super().find_class(module, name)


class _Function:
    """Is imported only if it is called, which it is not if this package has a replacement."""

    def __init__(self, module: str, name: str) -> None:
        self._module = module
        self.__name__ = name

    def __call__(self, *args: Any, **options: Any) -> Any:
        return getattr(import_module(self._module), self.__name__)(*args, **options)


def _convert_source(source: Any) -> Any:
    if type(source) is DecodedSource:
        return replace(source, decoders=tuple(map(convert_decoder, source.decoders)))
    if type(source).__module__ != _READER_MODULE or not isinstance(source.reader, _Record):
        return source
    *wrappers, backend = get_wrapper_chain(source.reader)
    variable = backend.source if type(backend).__module__ == _READER_MODULE else convert_backend(backend)
    reader = convert_wrappers(wrappers, variable, backend.shape) or source.reader
    if hasattr(source, "datastore") and type(variable) is not BackendVariable:
        source = replace(source, datastore=None)
    return replace(source, reader=reader)


def _load_remote_source(data: bytes) -> Any:
    network_access.require_network()
    return load_source(data)


def load_source(data: bytes) -> Any:
    """Migrated descriptions name this function, so it must keep its module and its name."""
    return SourceUnpickler.load_source(data)

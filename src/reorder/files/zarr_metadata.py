"""Derives the layout of an array from its metadata. zarr-python handles the uncommon codecs."""

import os
from dataclasses import replace
from typing import Any, NamedTuple

import numcodecs
import numpy as np
import zarr
from numpy.typing import NDArray
from zarr.codecs import BloscCodec, BytesCodec, Crc32cCodec, GzipCodec, ShardingCodec, ZstdCodec
from zarr.core.buffer.cpu import Buffer
from zarr.core.metadata import ArrayV2Metadata, ArrayV3Metadata
from zarr.storage import LocalStore, MemoryStore, StorePath

from reorder.files.posix.fingerprints import get_change_threshold, take_fingerprint
from reorder.files.zarr_layout import ChunkCodec, DirectCodec, ZarrLayout
from reorder.files.zarr_source import ZarrSource
from reorder.protocol.grid import Region, get_region_slices

_BLOSC_SHUFFLES = {"noshuffle": 0, "shuffle": 1, "bitshuffle": 2}


class GeneralCodec(NamedTuple):
    """Any codec pipeline of zarr-python, applied to an in-memory array that consists of one file."""

    metadata: ArrayV2Metadata | ArrayV3Metadata

    def _open_array(self, files: dict[str, Any]) -> Any:
        config: Any = {"write_empty_chunks": True}
        return zarr.Array(zarr.AsyncArray(self.metadata, StorePath(MemoryStore(files)), config))

    def _get_key(self) -> str:
        return self.metadata.encode_chunk_key((0,) * self.metadata.ndim)

    def encode(self, values: NDArray[Any]) -> Any:
        files: dict[str, Any] = {}
        self._open_array(files)[...] = values
        return files[self._get_key()].to_bytes()

    def decode_into(self, data: bytes, shape: tuple[int, ...], region: Region, out: NDArray[Any]) -> None:
        out[...] = self._open_array({self._get_key(): Buffer.from_bytes(data)})[get_region_slices(region)]


def get_layout(array: zarr.Array[Any]) -> ZarrLayout:
    """Return the layout of array, with a DirectCodec if its codecs allow one."""
    metadata = array.metadata
    file_shape = array.shards or array.chunks
    codec: ChunkCodec | None = None
    is_sharded = False
    if isinstance(metadata, ArrayV2Metadata):
        if not metadata.filters and metadata.order == "C":
            codec = DirectCodec(array.dtype, (metadata.compressor,) if metadata.compressor else ())
    elif len(metadata.codecs) == 1 and isinstance(sharding := metadata.codecs[0], ShardingCodec):
        index_codecs = (BytesCodec(endian="little"), Crc32cCodec())
        if _get_option(sharding.index_location) == "end" and sharding.index_codecs == index_codecs:
            codec = _make_direct_codec(array.dtype, sharding.codecs)
            is_sharded = codec is not None
    else:
        codec = _make_direct_codec(array.dtype, metadata.codecs)
    placeholders: Any = ("{}",) * array.ndim
    return ZarrLayout(
        shape=array.shape,
        dtype=array.dtype.newbyteorder("="),
        fill_value=np.zeros((), array.dtype)[()] if array.fill_value is None else array.fill_value,
        file_shape=file_shape,
        chunk_shape=array.chunks if is_sharded else file_shape,
        is_sharded=is_sharded,
        key_format=metadata.encode_chunk_key(placeholders),
        codec=codec or GeneralCodec(replace(metadata, shape=file_shape, attributes={})),
    )


def _get_option(option: Any) -> Any:
    """Return the string of a codec option, which is an enumeration in some releases of zarr-python."""
    return getattr(option, "value", option)


def _make_direct_codec(dtype: np.dtype[Any], codecs: tuple[Any, ...]) -> DirectCodec | None:
    serializer, *compressors = codecs
    if type(serializer) is not BytesCodec or dtype.kind not in "biufcmM":
        return None
    byte_codecs = []
    for codec in compressors:
        if type(codec) is BloscCodec:
            shuffle = _BLOSC_SHUFFLES[_get_option(codec.shuffle)]
            byte_codecs.append(numcodecs.Blosc(_get_option(codec.cname), codec.clevel, shuffle))
        elif type(codec) is ZstdCodec:
            byte_codecs.append(numcodecs.Zstd(codec.level, codec.checksum))
        elif type(codec) is GzipCodec:
            byte_codecs.append(numcodecs.GZip(codec.level))
        elif type(codec) is Crc32cCodec:
            byte_codecs.append(numcodecs.get_codec({"id": "crc32c"}))
        else:
            return None
    is_big_endian = _get_option(serializer.endian) == "big"
    return DirectCodec(dtype.newbyteorder(">" if is_big_endian else "<"), tuple(byte_codecs))


def get_local_directory(array: zarr.Array[Any]) -> str | None:
    """Return the absolute path of array, or None if its store is not a directory."""
    if not isinstance(array.store, LocalStore):
        return None
    return os.path.realpath(array.store.root / array.path)


def make_source(array: zarr.Array[Any], directory: str) -> ZarrSource:
    """Return a reader for the present contents of array, which is stored in directory."""
    metadata_name = ".zarray" if array.metadata.zarr_format == 2 else "zarr.json"
    fingerprint = take_fingerprint(os.path.join(directory, metadata_name))
    return ZarrSource(directory, get_layout(array), fingerprint, get_change_threshold(directory))

"""Derives the layout of an array from its metadata. zarr-python handles the uncommon codecs."""

import copy
import json
import warnings
from contextlib import suppress
from dataclasses import replace
from itertools import accumulate, chain
from typing import Any, NamedTuple

import numcodecs
import numpy as np
import zarr
from numpy.typing import NDArray
from zarr.codecs import BloscCodec, BytesCodec, Crc32cCodec, GzipCodec, ShardingCodec, ZstdCodec
from zarr.core.buffer import default_buffer_prototype
from zarr.core.buffer.cpu import Buffer
from zarr.core.metadata import ArrayV2Metadata, ArrayV3Metadata
from zarr.storage import MemoryStore, StorePath

from reorder.files.decoding import DECODING_ATTRIBUTES
from reorder.files.zarr_layout import (
    CellShape,
    ChunkCodec,
    DirectCodec,
    Selection,
    ZarrLayout,
    get_selection_slices,
)
from reorder.protocol.grid import Grid, Region, encode_chunks, make_full_region, make_regular_chunks
from reorder.user_code.user_modules import is_user_code

_BLOSC_SHUFFLES = {"noshuffle": 0, "shuffle": 1, "bitshuffle": 2}
_BYTE_COMPRESSORS = (
    type(None),
    numcodecs.Blosc,
    numcodecs.BZ2,
    numcodecs.GZip,
    numcodecs.LZ4,
    numcodecs.LZMA,
    numcodecs.Zlib,
    numcodecs.Zstd,
)
"""Any other compressor of Zarr 2, such as ZFP, may need the dtype and shape of a chunk."""


class _PickledShards(NamedTuple):
    """Is unpickled as codec. Its own pickle has only the names of the inner codecs, which nodes may lack."""

    codec: ShardingCodec

    def __reduce__(self) -> tuple[Any, ...]:
        options = {
            name: getattr(self.codec, name) for name in ("chunk_shape", "index_codecs", "index_location")
        }
        return _create_sharding_codec, ({**options, "codecs": _wrap_shards(self.codec.codecs)},)


def _create_sharding_codec(options: dict[str, Any]) -> ShardingCodec:
    return ShardingCodec(**options)


def _wrap_shards(codecs: tuple[Any, ...]) -> tuple[Any, ...]:
    return tuple(_PickledShards(item) if isinstance(item, ShardingCodec) else item for item in codecs)


def _has_user_codec(codec: Any) -> bool:
    if isinstance(codec, ShardingCodec):
        return any(map(_has_user_codec, (*codec.codecs, *codec.index_codecs)))
    return is_user_code(type(codec))


class GeneralCodec(NamedTuple):
    """Any codec pipeline of zarr-python, applied to an in-memory array that consists of one file."""

    metadata: ArrayV2Metadata | ArrayV3Metadata

    def __reduce__(self) -> tuple[Any, ...]:
        """The Zarr format outlasts the classes of zarr-python. Only a third-party codec needs those."""
        if not all(map(_is_standard_codec, _get_codecs(self.metadata))):
            metadata = self.metadata
            if isinstance(metadata, ArrayV3Metadata) and any(map(_has_user_codec, metadata.codecs)):
                # The constructor would refuse these substitutes.
                object.__setattr__(metadata := copy.copy(metadata), "codecs", _wrap_shards(metadata.codecs))
            return type(self), (metadata,)
        with warnings.catch_warnings(action="ignore"):
            documents = self.metadata.to_buffer_dict(default_buffer_prototype())
        return load_general_codec, (next(iter(documents.values())).to_bytes(),)

    def _open_array(self, shape: tuple[int, ...], files: dict[str, Any]) -> Any:
        metadata = (
            self.metadata if shape == self.metadata.shape else _make_file_metadata(self.metadata, shape)
        )
        config: Any = {"write_empty_chunks": True}
        return zarr.Array(zarr.AsyncArray(metadata, StorePath(MemoryStore(files)), config))

    def _get_key(self) -> str:
        return self.metadata.encode_chunk_key((0,) * self.metadata.ndim)

    def encode(self, values: NDArray[Any]) -> Any:
        files: dict[str, Any] = {}
        self._open_array(values.shape, files)[...] = values
        return files[self._get_key()].to_bytes()

    def decode_into(
        self, data: bytes, shape: tuple[int, ...], selection: Selection, out: NDArray[Any]
    ) -> None:
        array = self._open_array(shape, {self._get_key(): Buffer.from_bytes(data)})
        out[...] = array[get_selection_slices(selection)]


def load_general_codec(document: bytes) -> GeneralCodec:
    """Stored descriptions name this function."""
    fields = json.loads(document)
    # The user has seen any warning about the metadata at its opening.
    with warnings.catch_warnings(action="ignore"):
        return GeneralCodec(
            (ArrayV2Metadata if fields["zarr_format"] == 2 else ArrayV3Metadata).from_dict(fields)
        )


def _get_codecs(metadata: ArrayV2Metadata | ArrayV3Metadata) -> tuple[Any, ...]:
    if isinstance(metadata, ArrayV2Metadata):
        return (*(metadata.filters or ()), *filter(None, [metadata.compressor]))
    return metadata.codecs


def _is_standard_codec(codec: Any) -> bool:
    """Another codec may be registered only in the client."""
    if isinstance(codec, ShardingCodec):
        return all(map(_is_standard_codec, (*codec.codecs, *codec.index_codecs)))
    return type(codec).__module__.startswith(("numcodecs.", "zarr."))


def _make_file_metadata(
    metadata: ArrayV2Metadata | ArrayV3Metadata, shape: tuple[int, ...]
) -> ArrayV2Metadata | ArrayV3Metadata:
    if isinstance(metadata, ArrayV2Metadata):
        return replace(metadata, shape=shape, attributes={})
    chunk_grid: Any = {"name": "regular", "configuration": {"chunk_shape": shape}}
    return replace(metadata, shape=shape, chunk_grid=chunk_grid, attributes={})


def _get_file_shape(array: zarr.Array[Any]) -> CellShape:
    with suppress(NotImplementedError):
        return tuple(array.shards or array.chunks)
    # A rectilinear grid gives for each axis one size, or a list of sizes and [size, repeat_count] pairs.
    description: Any = array.metadata.to_dict()
    return tuple(
        sizes
        if isinstance(sizes, int)
        else tuple(accumulate(chain.from_iterable(map(_expand_run, sizes)), initial=0))
        for sizes in description["chunk_grid"]["configuration"]["chunk_shapes"]
    )


def _expand_run(run: int | list[int]) -> list[int]:
    return [run] if isinstance(run, int) else [run[0]] * run[1]


def get_layout(array: zarr.Array[Any]) -> ZarrLayout:
    """Return the layout of array, with a DirectCodec if its codecs allow one."""
    metadata = array.metadata
    file_shape = _get_file_shape(array)
    first_shape = tuple(size if isinstance(size, int) else size[1] for size in file_shape)
    codec: ChunkCodec | None = None
    chunk_shape, is_sharded = first_shape, False
    if isinstance(metadata, ArrayV2Metadata):
        if (
            not metadata.filters
            and metadata.order == "C"
            and isinstance(metadata.compressor, _BYTE_COMPRESSORS)
        ):
            codec = DirectCodec(array.dtype, (metadata.compressor,) if metadata.compressor else ())
    elif len(metadata.codecs) == 1 and isinstance(sharding := metadata.codecs[0], ShardingCodec):
        index_codecs = (BytesCodec(endian="little"), Crc32cCodec())
        if _get_option(sharding.index_location) == "end" and sharding.index_codecs == index_codecs:
            codec = _make_direct_codec(array.dtype, sharding.codecs)
            chunk_shape, is_sharded = sharding.chunk_shape, codec is not None
    else:
        codec = _make_direct_codec(array.dtype, metadata.codecs)
    placeholders: Any = ("{}",) * array.ndim
    return ZarrLayout(
        shape=array.shape,
        dtype=array.dtype if array.dtype.hasobject else array.dtype.newbyteorder("="),
        fill_value=metadata.dtype.default_scalar() if array.fill_value is None else array.fill_value,
        file_shape=file_shape,
        chunk_shape=chunk_shape,
        is_sharded=is_sharded,
        key_format=metadata.encode_chunk_key(placeholders),
        codec=codec or GeneralCodec(_make_file_metadata(metadata, first_shape)),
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


def get_file_grid(layout: ZarrLayout, region: Region) -> Grid:
    """Return the partition of region, which consists of whole files, into those files."""
    return tuple(
        make_regular_chunks(stop - start, size)
        if isinstance(size, int)
        else encode_chunks(np.diff([start, *[bound for bound in size if start < bound < stop], stop]))
        for size, (start, stop) in zip(layout.file_shape, region, strict=True)
    )


def get_chunk_grid(array: zarr.Array[Any]) -> Grid:
    """Return the partition of array into its chunks, which are the inner chunks if it has shards."""
    with suppress(NotImplementedError):
        return tuple(map(make_regular_chunks, array.shape, array.chunks))
    return get_file_grid(get_layout(array), make_full_region(array.shape))


def holds_same_chunks(current: Any, opened: Any) -> bool:
    """Compare the metadata of an array at two times. An append and a change of attributes do not count."""
    if len(current.shape) != len(opened.shape) or any(map(int.__lt__, current.shape, opened.shape)):
        return False

    def encode_metadata(metadata: Any) -> list[Any]:
        buffers = replace(metadata, shape=opened.shape, attributes={}).to_buffer_dict(
            default_buffer_prototype()
        )
        return [json.loads(buffer.to_bytes()) for buffer in buffers.values()]

    return encode_metadata(current) == encode_metadata(opened)


def reduce_metadata(document: bytes, attributes_document: bytes | None = None) -> str:
    """Return the metadata of an array as JSON, with only the attributes that decode its values."""
    try:
        fields = json.loads(document)
        attributes = json.loads(attributes_document or b"{}") | (fields.pop("attributes", None) or {})
    except ValueError:
        return "null"  # A writer is replacing the array.
    return json.dumps([fields, [attributes.get(name) for name in DECODING_ATTRIBUTES]])


def decodes_alike(current: str, opened: str) -> bool:
    """Compare two results of reduce_metadata."""
    if current == opened or "null" in (current, opened):
        return current == opened
    (current_fields, current_attributes), (fields, attributes) = json.loads(current), json.loads(opened)
    metadata_type = ArrayV2Metadata if fields["zarr_format"] == 2 else ArrayV3Metadata
    # The text of a NaN equals itself.
    return (
        repr(current_attributes) == repr(attributes)
        and current_fields.get("node_type") == fields.get("node_type")
        and holds_same_chunks(metadata_type.from_dict(current_fields), metadata_type.from_dict(fields))
    )

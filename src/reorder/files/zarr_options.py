"""Chooses the chunks, shards and codecs of a new Zarr array."""

from math import prod
from typing import Any

from numcodecs import Blosc
from zarr.codecs import BloscCodec, Crc32cCodec

from reorder.array.core.array import Array
from reorder.primitives.planning import plan_loop
from reorder.primitives.stage import Operand, make_identity_axes
from reorder.primitives.tiling import get_max_chunk
from reorder.protocol.grid import make_regular_chunks

MAX_CHUNK_BYTES = 256 << 20

MIN_SHARDED_CHUNK_COUNT = 128
"""With fewer chunks, one file for each costs little, and is the layout that every tool can update."""

MIN_REMOTE_SHARD_CHUNK_COUNT = 8

MAX_SHARDED_CHUNK_BYTES = 4 << 20
"""A larger chunk amortizes the creation and the fsync of its own file."""


def choose_storage_options(array: Array, zarr_format: int, is_remote: bool = False) -> dict[str, Any]:
    """Return the chunks, shards and compressors for array. See journal/decisions/zarr-chunk-path.md."""
    chunks = [max(1, size) for size in array.chunksize]
    while prod(chunks) * array.itemsize > MAX_CHUNK_BYTES:
        axis = chunks.index(max(chunks))
        chunks[axis] = -(-chunks[axis] // 2)
    if zarr_format == 2:
        return {"chunks": tuple(chunks), "compressors": (Blosc("lz4", 5, Blosc.SHUFFLE),)}
    shuffle: Any = "shuffle"
    compressor_name: Any = "lz4"
    blosc = BloscCodec(typesize=min(array.itemsize, 8), cname=compressor_name, clevel=5, shuffle=shuffle)
    return {
        "chunks": tuple(chunks),
        "shards": (_choose_remote_shards if is_remote else _choose_shards)(array, tuple(chunks)),
        "compressors": (blosc, Crc32cCodec()),
    }


def choose_shard_shape(
    chunk_shape: tuple[int, ...], max_shape: tuple[int, ...], max_elements: int
) -> tuple[int, ...]:
    """Return the shape of whole chunks, extended from the last axis, that stays near both limits."""
    shape = list(chunk_shape)
    for axis in reversed(range(len(shape))):
        shape[axis] *= max(1, min(-(-max_shape[axis] // shape[axis]), max_elements // prod(shape)))
    return tuple(shape)


def _choose_remote_shards(array: Array, chunks: tuple[int, ...]) -> tuple[int, ...] | None:
    """An object costs two requests, so small chunks share one however few there are."""
    shards = choose_shard_shape(chunks, array.shape, MAX_SHARDED_CHUNK_BYTES // max(1, array.itemsize))
    return _choose_shards(array, chunks) or (
        shards if prod(shards) >= MIN_REMOTE_SHARD_CHUNK_COUNT * prod(chunks) else None
    )


def _choose_shards(array: Array, chunks: tuple[int, ...]) -> tuple[int, ...] | None:
    """Return the shape of a block, so that each task writes one file."""
    operand = Operand(array.get_expression(), make_identity_axes(array.ndim))
    loop = plan_loop(
        tuple(map(make_regular_chunks, array.shape, chunks)), [operand], False, array.session.cluster_shape, 0
    )
    if loop.tile_count < MIN_SHARDED_CHUNK_COUNT or prod(chunks) * array.itemsize > MAX_SHARDED_CHUNK_BYTES:
        return None
    shards = tuple(size * get_max_chunk(blocks) for size, blocks in zip(chunks, loop.blocks, strict=True))
    return None if shards == chunks else shards

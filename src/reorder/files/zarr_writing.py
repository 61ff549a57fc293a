"""Chooses the storage options of a new Zarr array, and writes an Array into a region of an existing one."""

import os
from math import prod
from typing import Any

import zarr
from numcodecs import Blosc
from zarr.codecs import BloscCodec, Crc32cCodec

from reorder.array.core.array import Array
from reorder.array.core.chunking import get_max_chunk
from reorder.array.core.lowering import create_array
from reorder.array.core.views import get_unit_steps
from reorder.files.posix.staging import begin_attempt
from reorder.files.zarr_metadata import get_layout, make_source
from reorder.files.zarr_sink import ZarrSink
from reorder.primitives.expressions import Concatenate, Expression, Source, Strided
from reorder.primitives.payload import pack_importable
from reorder.primitives.planning import plan_loop
from reorder.primitives.stage import Operand, make_identity_axes
from reorder.protocol.grid import (
    Grid,
    Region,
    get_region_shape,
    make_regular_chunks,
    replace_range,
)
from reorder.protocol.version import encode_dtype

MAX_CHUNK_BYTES = 256 << 20

MIN_SHARDED_CHUNK_COUNT = 128
"""With fewer chunks, one file for each costs little, and is the layout that every tool can update."""

MAX_SHARDED_CHUNK_BYTES = 4 << 20
"""A larger chunk amortizes the creation and the fsync of its own file."""

_ZARR_MARKERS = ("zarr.json", ".zarray", ".zgroup")


def check_replaceable(target: str) -> None:
    """Raise unless target is absent, an empty directory or a Zarr store."""
    if not os.path.exists(target) or any(os.path.isfile(f"{target}/{name}") for name in _ZARR_MARKERS):
        return
    if not os.path.isdir(target) or os.listdir(target):
        raise FileExistsError(f"{target} exists and is not a Zarr store, so it is not overwritten")


def choose_storage_options(array: Array, zarr_format: int) -> dict[str, Any]:
    """Return the chunks, shards and compressors for array. See journal/zarr-chunk-path.md."""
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
        "shards": _choose_shards(array, tuple(chunks)),
        "compressors": (blosc, Crc32cCodec()),
    }


def _choose_shards(array: Array, chunks: tuple[int, ...]) -> tuple[int, ...] | None:
    """Return the shape of a block, so that each task writes one file."""
    operand = Operand(array.get_expression(), make_identity_axes(array.ndim))
    loop = plan_loop(make_regular_grid(array.shape, chunks), [operand], False, array.session.cluster_shape, 0)
    if loop.tile_count < MIN_SHARDED_CHUNK_COUNT or prod(chunks) * array.itemsize > MAX_SHARDED_CHUNK_BYTES:
        return None
    shards = tuple(size * get_max_chunk(blocks) for size, blocks in zip(chunks, loop.blocks, strict=True))
    return None if shards == chunks else shards


def make_regular_grid(shape: tuple[int, ...], cell_shape: tuple[int, ...]) -> Grid:
    return tuple(map(make_regular_chunks, shape, cell_shape))


def write_region(array: Array, target: zarr.Array[Any], directory: str, starts: tuple[int, ...]) -> None:
    """Write array into target, which is stored in directory, at element starts. Return once it is durable."""
    if not array.size:
        return
    session, layout = array.session, get_layout(target)
    region = tuple((start, start + length) for start, length in zip(starts, array.shape, strict=True))
    aligned_region = tuple(
        (start - start % size, min(length, stop + -stop % size))
        for (start, stop), size, length in zip(region, layout.file_shape, layout.shape, strict=True)
    )
    if aligned_region != region:
        array = _add_margins(array, target, directory, region, aligned_region)
    with begin_attempt(directory) as attempt:
        origin = tuple(start for start, _ in aligned_region)
        kernel = pack_importable(ZarrSink(directory, attempt.temporary_directory, layout, origin))
        with session.begin_launch("to_zarr", side_effects=True, wait=True) as launch:
            operands = [Operand(array.get_expression(), make_identity_axes(array.ndim))]
            loop = launch.plan_loop(make_regular_grid(array.shape, layout.file_shape), operands)
            launch.add_stage(loop, kernel, operands, (), takes_context=True)
        # An uncommitted launch would be replayed after a crash, when its temporary directory is gone.
        session.sync()


def _add_margins(
    array: Array, target: zarr.Array[Any], directory: str, region: Region, aligned_region: Region
) -> Array:
    """Surround array with the values that target has in the rest of the files that region intersects.

    The margins are stored, because a task that is repeated must not read a file that it has already replaced.
    """
    source = make_source(target, directory)
    dtype_code, file_shape = encode_dtype(source.layout.dtype), source.layout.file_shape
    old_values = Source(target.shape, dtype_code, pack_importable(source))
    with array.session.begin_launch("to_zarr", wait=True) as launch:

        def store_margin(margin: Region) -> list[Expression]:
            shape, offsets = get_region_shape(margin), tuple(start for start, _ in margin)
            view = Strided(old_values, shape, offsets, get_unit_steps(array.ndim))
            return [launch.evaluate(view, make_regular_grid(shape, file_shape))] if prod(shape) else []

        expression = array.get_expression()
        for axis, (low, high) in enumerate(aligned_region):
            start, stop = region[axis]
            parts = (
                *store_margin(replace_range(region, axis, low, start)),
                expression,
                *store_margin(replace_range(region, axis, stop, high)),
            )
            region = replace_range(region, axis, low, high)
            lengths = tuple((part.shape[axis], 1) for part in parts)
            expression = Concatenate(get_region_shape(region), dtype_code, parts, axis, lengths)
        return create_array(launch, expression, make_regular_grid(expression.shape, file_shape))

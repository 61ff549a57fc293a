"""How a Zarr array maps to files and bytes. Executors use this without importing zarr-python."""

import re
import struct
from bisect import bisect_right
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache, partial
from itertools import product
from math import prod
from typing import Any, NamedTuple, Protocol

import deflate
import numcodecs
import numpy as np
from numpy.typing import NDArray

from reorder.files.blosc_ranges import ReadRange, decode_range
from reorder.files.zstd_prefixes import ZSTD_MAGIC, decode_prefix

Selection = tuple[range, ...]
"""The selected indices on each axis. Steps are positive."""

CellShape = tuple[int | tuple[int, ...], ...]
"""For each axis of a grid, the size of its cells, or the bounds between them if their sizes differ."""

ABSENT_CHUNK = 2**64 - 1
"""The offset and length, in a shard index, of a chunk that holds only the fill value."""

SHARD_INDEX_DTYPE = np.dtype("<u8")
SHARD_INDEX_CHECKSUM = numcodecs.get_codec({"id": "crc32c"})
SHARD_INDEX_CHECKSUM_BYTES = 4

MIN_SKIPPED_BYTES = 8 << 20
MIN_SKIPPED_LOCAL_BYTES = 64 << 10
"""Per read of an uncompressed chunk on a file system."""

_LIBDEFLATE_FUNCTIONS: dict[type, Any] = {
    numcodecs.Zlib: (deflate.zlib_compress, deflate.zlib_decompress),
    numcodecs.GZip: (deflate.gzip_compress, deflate.gzip_decompress),
}

# There is one executor per core.
numcodecs.blosc.use_threads = False
# Otherwise the first call creates a semaphore for those threads. That is a file in /dev/shm, so it would end
# a confined executor, and each launch that reads Blosc chunks would run again as one with side effects.
numcodecs.blosc._MUTEX_IS_INIT = True


class ChunkCodec(Protocol):
    """Converts between the values of one whole chunk and its stored bytes."""

    def encode(self, values: NDArray[Any]) -> Any: ...

    def decode_into(
        self, data: bytes, shape: tuple[int, ...], selection: Selection, out: NDArray[Any]
    ) -> None:
        """Write a selection from a chunk of shape to out."""


class DirectCodec(NamedTuple):
    """C-order elements of stored_dtype, passed through numcodecs compressors and checksums in order."""

    stored_dtype: np.dtype[Any]
    byte_codecs: tuple[Any, ...]

    def encode(self, values: NDArray[Any]) -> Any:
        data = np.ascontiguousarray(values, self.stored_dtype).reshape(-1)
        # Blosc takes its shuffle width from the item size. Not every dtype supports the buffer protocol.
        data = data.view(f"u{data.itemsize}" if data.itemsize in (2, 4, 8) else np.uint8)
        for codec in self.byte_codecs:
            functions = _LIBDEFLATE_FUNCTIONS.get(type(codec))
            data = functions[0](data, codec.level) if functions and codec.level > 0 else codec.encode(data)
        return data

    def encode_buffers(self, values: NDArray[Any]) -> list[Any]:
        """Return the result of encode in parts. numcodecs would copy the data to append a checksum."""
        if not self.byte_codecs or self.byte_codecs[-1] != SHARD_INDEX_CHECKSUM:
            return [self.encode(values)]
        data = DirectCodec(self.stored_dtype, self.byte_codecs[:-1]).encode(values)
        return [data, struct.pack("<I", SHARD_INDEX_CHECKSUM.checksum(np.frombuffer(data, np.uint8)))]

    def decode_into(self, data: Any, shape: tuple[int, ...], selection: Selection, out: NDArray[Any]) -> None:
        is_verbatim = out.flags.c_contiguous and (out.shape, out.dtype) == (shape, self.stored_dtype)
        for index in reversed(range(len(self.byte_codecs))):
            codec = self.byte_codecs[index]
            length = _read_decoded_length(codec, data)
            if length == out.nbytes and index == 0 and is_verbatim:
                codec.decode(data, out.reshape(-1).view(np.uint8))
                return
            if (
                type(codec) is numcodecs.Blosc
                and index == 0
                and length == prod(shape) * self.stored_dtype.itemsize
            ):
                out[...] = self.decode_selection(partial(_slice_buffer, data), shape, selection)
                return
            if type(codec) is numcodecs.Zstd and index == 0 and length:
                strides, start, stop = self._locate_selection(shape, selection)
                if prefix := decode_prefix(data, prod(shape) * self.stored_dtype.itemsize, stop):
                    steps = _get_steps(selection, strides)
                    out[...] = np.ndarray(out.shape, self.stored_dtype, prefix, start, steps)
                    return
            if index == 0 and (functions := _LIBDEFLATE_FUNCTIONS.get(type(codec))):
                # numcodecs reads a gzip stream of several members, and describes a damaged one.
                with suppress(deflate.DeflateError, ValueError):
                    length = prod(shape) * self.stored_dtype.itemsize
                    if len(decoded := functions[1](data, length)) == length:
                        data = decoded
                        break
            data = codec.decode(data)
        out[...] = np.frombuffer(data, self.stored_dtype).reshape(shape)[get_selection_slices(selection)]

    def should_read_range(self, shape: tuple[int, ...], selection: Selection) -> bool:
        """Return whether decode_selection would skip so many stored bytes that more requests pay."""
        if [type(codec) for codec in self.byte_codecs] != [numcodecs.Blosc]:
            return False
        _, start, stop = self._locate_selection(shape, selection)
        return prod(shape) * self.stored_dtype.itemsize - (stop - start) >= MIN_SKIPPED_BYTES

    def _locate_selection(self, shape: tuple[int, ...], selection: Selection) -> tuple[list[int], int, int]:
        """Return the strides of a chunk, and the range of its decoded bytes that contains selection."""
        strides = [prod(shape[axis + 1 :]) * self.stored_dtype.itemsize for axis in range(len(shape))]
        start, last = (
            sum(item[end] * stride for item, stride in zip(selection, strides, strict=True))
            for end in (0, -1)
        )
        return strides, start, last + self.stored_dtype.itemsize

    def decode_selection(self, read_range: ReadRange, shape: tuple[int, ...], selection: Selection) -> Any:
        """Read and decode only the Blosc blocks from the first to the last selected element."""
        strides, start, stop = self._locate_selection(shape, selection)
        decoded = decode_range(read_range, prod(shape) * self.stored_dtype.itemsize, start, stop)
        steps = _get_steps(selection, strides)
        return np.ndarray(tuple(map(len, selection)), self.stored_dtype, decoded, strides=steps)

    def read_raw_planes(
        self, read_range: ReadRange, shape: tuple[int, ...], selection: Selection, out: NDArray[Any]
    ) -> bool:
        """Read one range per selected index of the first axis, if the chunk is raw and that skips enough."""
        if self.byte_codecs or not shape:
            return False
        strides, start, stop = self._locate_selection(shape[1:], selection[1:])
        nbytes = prod(shape) * self.stored_dtype.itemsize
        if nbytes - len(out) * (stop - start) < MIN_SKIPPED_LOCAL_BYTES * (len(out) + 1):
            return False
        if len(read_range(nbytes - 1, 2)) != 1:
            raise ValueError(f"the file does not have the {nbytes} bytes of an uncompressed chunk")
        steps = _get_steps(selection[1:], strides)
        for position, index in enumerate(selection[0]):
            data = read_range(index * nbytes // shape[0] + start, stop - start)
            out[position] = np.ndarray(out.shape[1:], self.stored_dtype, data, strides=steps)
        return True


def _get_steps(selection: Selection, strides: list[int]) -> list[int]:
    """Return the strides, in bytes, of selection in a chunk that has strides."""
    return [item.step * stride for item, stride in zip(selection, strides, strict=True)]


def _slice_buffer(data: Any, offset: int, length: int) -> memoryview:
    return memoryview(data).cast("B")[offset : offset + length]


def _read_decoded_length(codec: Any, data: Any) -> int | None:
    """Return the length that the header of data declares. numcodecs does not compare it with the output's."""
    if type(codec) is numcodecs.Blosc:
        # Blosc trusts its header, and would read past the end of a truncated buffer.
        decoded_length, _, encoded_length = struct.unpack_from("<3I", data, 4)
        if encoded_length != len(data):
            raise ValueError(f"the Blosc header has length={encoded_length}, the data {len(data)}")
        return int(decoded_length)
    if type(codec) is numcodecs.Zstd:
        # RFC 8878, section 3.1.1.1. Only a four-byte Frame_Content_Size without a dictionary is read.
        magic, descriptor = struct.unpack_from("<IB", data)
        if magic == ZSTD_MAGIC and descriptor & 0xC3 == 0x80:
            return int(struct.unpack_from("<I", data, 5 if descriptor & 0x20 else 6)[0])
    return None


class ZarrLayout(NamedTuple):
    """A file holds one chunk, or, if is_sharded, a box of chunks followed by their index."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    fill_value: Any
    file_shape: CellShape
    chunk_shape: tuple[int, ...]
    """Of the chunks in a shard."""
    is_sharded: bool
    key_format: str
    """Gives the path of a file, relative to the array, from its index on each axis."""
    codec: ChunkCodec

    def get_file_shape(self, position: tuple[int, ...]) -> tuple[int, ...]:
        """Return the shape of the values in one file, including those beyond the end of the array."""
        return tuple(
            [
                size if isinstance(size, int) else size[index + 1] - size[index]
                for size, index in zip(self.file_shape, position, strict=True)
            ]
        )

    def get_shard_index_shape(self, position: tuple[int, ...]) -> tuple[int, ...]:
        sizes = zip(self.get_file_shape(position), self.chunk_shape, strict=True)
        return (*[size // chunk for size, chunk in sizes], 2)

    def get_file_range(self, axis: int, first: int, last: int) -> tuple[int, int]:
        """Return the elements on axis of the files with the indices first to last, inclusive."""
        size, length = self.file_shape[axis], self.shape[axis]
        if isinstance(size, int):
            return min(length, first * size), min(length, (last + 1) * size)
        return min(length, size[min(first, len(size) - 1)]), min(length, size[min(last + 1, len(size) - 1)])

    def find_position(self, name: str) -> tuple[int, ...] | None:
        """Invert key_format."""
        match = _compile_key_pattern(self.key_format).fullmatch(name)
        return match and tuple(map(int, match.groups()))

    def is_extended(self, name: str, new_shape: tuple[int, ...]) -> bool:
        """Return whether an append up to new_shape has added elements to the file name."""
        grown = self._replace(shape=new_shape)
        return new_shape != self.shape and any(
            grown.get_file_range(axis, index, index)[1] > self.shape[axis]
            for axis, index in enumerate(self.find_position(name) or ())
        )

    def align_range(self, axis: int, start: int, stop: int) -> tuple[int, int]:
        """Extend a non-empty range of elements on axis to whole files."""
        size = self.file_shape[axis]
        return self.get_file_range(axis, _find_cell(size, start)[0], _find_cell(size, stop - 1)[0])


@lru_cache
def _compile_key_pattern(key_format: str) -> re.Pattern[str]:
    return re.compile(re.escape(key_format).replace(re.escape("{}"), r"(\d+)"))


def read_shard_index(layout: ZarrLayout, position: tuple[int, ...], read_range: ReadRange) -> NDArray[Any]:
    """Return the offset and length of each chunk. A negative offset of read_range counts from the end."""
    shape = layout.get_shard_index_shape(position)
    length = prod(shape) * SHARD_INDEX_DTYPE.itemsize + SHARD_INDEX_CHECKSUM_BYTES
    if len(data := read_range(-length, length)) != length:
        raise ValueError(f"the file is shorter than its index of {length} bytes")
    return np.frombuffer(SHARD_INDEX_CHECKSUM.decode(data), SHARD_INDEX_DTYPE).reshape(shape)


class Cell(NamedTuple):
    """The part of a selection that lies in one cell of a grid."""

    position: tuple[int, ...]
    inner_selection: Selection
    """Relative to the cell."""
    outer_key: Any
    """Selects the part, as a view, from an array that holds the selection."""


def _find_cell(size: int | tuple[int, ...], element: int) -> tuple[int, int, int]:
    """Return the index, start and stop of the cell that holds element."""
    if isinstance(size, int):
        index = element // size
        return index, index * size, (index + 1) * size
    index = bisect_right(size, element) - 1
    return index, size[index], size[index + 1]


def count_cells(shape: tuple[int, ...], cell_shape: CellShape) -> tuple[int, ...]:
    """Return the number of cells along each axis."""
    pairs = zip(shape, cell_shape, strict=True)
    return tuple(_find_cell(size, length - 1)[0] + 1 if length else 0 for length, size in pairs)


def iterate_cells(selection: Selection, cell_shape: CellShape) -> Iterator[Cell]:
    """Yield, in C order, the cells that hold a selected element."""
    positions, inner_ranges, outer_slices = [], [], []
    for indices, size in zip(selection, cell_shape, strict=True):
        axis_positions, axis_ranges, axis_slices, offset = [], [], [], 0
        while offset < len(indices):
            position, start, stop = _find_cell(size, first := indices[offset])
            inner = range(first - start, min(stop, indices.stop) - start, indices.step)
            axis_positions.append(position)
            axis_ranges.append(inner)
            axis_slices.append(slice(offset, offset := offset + len(inner)))
        positions.append(axis_positions)
        inner_ranges.append(axis_ranges)
        outer_slices.append(axis_slices)
    return map(Cell, product(*positions), product(*inner_ranges), product(*outer_slices, [...]))


def make_selection(region: tuple[tuple[int, int], ...]) -> Selection:
    return tuple([range(start, stop) for start, stop in region])


def get_selection_slices(selection: Selection) -> tuple[slice, ...]:
    return tuple([slice(item.start, item.stop, item.step) for item in selection])

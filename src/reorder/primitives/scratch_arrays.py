"""Writes and reads the objects of one array in scratch.

An object is created once and never replaced. A task that repeats a write succeeds only if the object has its
bytes, so no late task can change a value. See journal/decisions/scratch.md.
"""

import errno
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from reorder.errors import ScratchConflictError, ScratchError
from reorder.primitives.block_store import BlockStore
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import Expression, Source, iterate_leaves
from reorder.primitives.network_access import network_access
from reorder.primitives.payload import Payload
from reorder.primitives.range_merging import read_merged_ranges
from reorder.primitives.scratch_layout import CHECKSUM_BYTES, Piece, ScratchLayout, Segment
from reorder.protocol.grid import (
    Region,
    get_chunk_counts,
    get_region_shape,
    get_region_slices,
    ravel_index,
    replace_range,
)
from reorder.protocol.version import decode_dtype

MAX_BATCH_BYTES = 16 << 20
"""Of the temporary buffers of the reads that are in flight together."""

_CHECKSUM_DTYPE = np.dtype("<u8")
_Bytes = NDArray[np.uint8]


def _view_bytes(values: NDArray[Any]) -> _Bytes:
    return values.reshape(-1).view(np.uint8)


class _PageRead(NamedTuple):
    """Some pages of one segment, and where their rows belong."""

    piece: Piece
    pages: NDArray[np.int64]
    """Increasing."""
    checksums: NDArray[Any]
    """Of every page from the first to the last of pages."""
    values: NDArray[Any]
    target: NDArray[Any] | None
    """None if values is a part of the result."""
    key: tuple[Any, ...]
    """Selects target from values."""

    def list_ranges(self) -> list[tuple[int, memoryview]]:
        segment, pages, data = self.piece.segment, self.pages, _view_bytes(self.values).data
        page_bytes = segment.page_rows * segment.row_bytes
        ranges = [(segment.offset + CHECKSUM_BYTES * int(pages[0]), _view_bytes(self.checksums).data)]
        starts = [0, *(np.flatnonzero(np.diff(pages) > 1) + 1).tolist()]
        for first, end in zip(starts, [*starts[1:], len(pages)], strict=True):
            offset = segment.values_offset + int(pages[first]) * page_bytes
            ranges.append((offset, data[first * page_bytes : end * page_bytes]))
        return ranges


class ScratchArray:
    """The source of an array in scratch. Stored descriptions name this class and its attributes."""

    def __init__(self, store: BlockStore, prefix: str, layout: ScratchLayout, dtype_code: str) -> None:
        self.store = store
        self.prefix = prefix
        self.layout = layout
        self.dtype_code = dtype_code

    def _get_key(self, object_index: int) -> str:
        return f"{self.prefix}/{object_index}"

    def _compute_checksums(self, key: str, segment: Segment, pages: Sequence[int], data: _Bytes) -> list[int]:
        """The seed ties a page to its object and position."""
        seed, view = xxh3_64_intdigest(key.encode(), segment.offset) >> 1, data.data
        size = segment.page_rows * segment.row_bytes
        return [
            xxh3_64_intdigest(view[index * size : (index + 1) * size], seed + page)
            for index, page in enumerate(pages)
        ]

    def write_block(self, first_block: tuple[int, ...], context: TaskContext, values: NDArray[Any]) -> None:
        """The kernel of a stage with one tile per object, starting at the index first_block of objects."""
        network_access.require_network()  # Only an executor that is not confined can create a file.
        indices = map(sum, zip(first_block, context.tile_index, strict=True))
        object_index = ravel_index(indices, get_chunk_counts(self.layout.objects))
        key, encode_object = self._get_key(object_index), partial(self._encode_object, object_index, values)
        try:
            is_equal = self.store.create_object(key, encode_object()) or self._has_bytes(key, encode_object())
        except Exception as error:
            is_full = isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)
            state = "is full" if is_full else "failed"
            raise ScratchError(f"scratch={self.store.url!r} {state} while writing {key}: {error}") from error
        if not is_equal:
            raise ScratchConflictError(
                f"a repeated task returned other values than {key} in scratch={self.store.url!r} has"
            )
        context.outputs[0][...] = 0

    def _encode_object(self, object_index: int, values: NDArray[Any]) -> Iterator[memoryview]:
        """A file receives each segment while it is still in the processor's cache."""
        key = self._get_key(object_index)
        for segment in self.layout.list_segments(object_index):
            data = _view_bytes(np.ascontiguousarray(values[get_region_slices(segment.region)]))
            checksums = self._compute_checksums(key, segment, range(segment.page_count), data)
            yield _view_bytes(np.array(checksums, _CHECKSUM_DTYPE)).data
            yield data.data

    def _has_bytes(self, key: str, buffers: Iterator[memoryview]) -> bool:
        expected = b"".join(buffers)
        actual = bytearray(len(expected))
        self.store.read_ranges([(key, 0, memoryview(actual))])
        return actual == expected

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        region = tuple([(item.start, item.stop) for item in slices])
        self.read_into(region, out := np.empty(get_region_shape(region), decode_dtype(self.dtype_code)))
        return out

    def take_rows(self, region: Region, rows: NDArray[np.int64]) -> NDArray[Any]:
        """Return region, with the increasing indices rows in place of its range on axis 0."""
        out = np.empty((len(rows), *get_region_shape(region)[1:]), decode_dtype(self.dtype_code))
        self.read_into(replace_range(region, 0, int(rows[0]), int(rows[-1]) + 1), out, rows)
        return out

    def read_into(self, region: Region, out: NDArray[Any], rows: NDArray[np.int64] | None = None) -> None:
        batch, nbytes = list[_PageRead](), 0
        for piece in self.layout.iterate_pieces(region):
            if read := self._plan_read(piece, region, rows, out):
                batch.append(read)
                nbytes += 0 if read.target is None else read.values.nbytes
            if nbytes >= MAX_BATCH_BYTES:
                self._read_pages(batch)
                batch, nbytes = [], 0
        self._read_pages(batch)

    def _plan_read(
        self, piece: Piece, region: Region, rows: NDArray[np.int64] | None, out: NDArray[Any]
    ) -> _PageRead | None:
        segment, dtype = piece.segment, decode_dtype(self.dtype_code)
        target_key = [
            slice(start + at - first, stop + at - first)
            for (start, stop), at, (first, _) in zip(piece.region, piece.origin, region, strict=True)
        ]
        key: list[Any] = [
            slice(start - first, stop - first)
            for (start, stop), (first, _) in zip(piece.region, segment.region, strict=True)
        ]
        if rows is None:
            pages = np.arange(key[0].start // segment.page_rows, -(-key[0].stop // segment.page_rows))
            skipped_count = int(pages[0]) * segment.page_rows
            key[0] = slice(key[0].start - skipped_count, key[0].stop - skipped_count)
        else:
            first, end = rows.searchsorted(np.add(piece.region[0], piece.origin[0])).tolist()
            if first == end:
                return None
            positions = rows[first:end] - (piece.origin[0] + segment.region[0][0])
            pages, ranks = np.unique(positions // segment.page_rows, return_inverse=True)
            target_key[0], key[0] = (
                slice(first, end),
                ranks * segment.page_rows + positions % segment.page_rows,
            )
        missing_count = max(0, (int(pages[-1]) + 1) * segment.page_rows - segment.row_count)
        shape = (len(pages) * segment.page_rows - missing_count, *get_region_shape(segment.region)[1:])
        target, checksums = out[tuple(target_key)], np.empty(pages[-1] - pages[0] + 1, _CHECKSUM_DTYPE)
        if target.shape == shape and target.dtype == dtype and target.flags.c_contiguous:
            return _PageRead(piece, pages, checksums, target, None, ())
        return _PageRead(piece, pages, checksums, np.empty(shape, dtype), target, tuple(key))

    def _read_pages(self, reads: Sequence[_PageRead]) -> None:
        keys = [self._get_key(read.piece.object_index) for read in reads]
        ranges = [(key, *item) for key, read in zip(keys, reads, strict=True) for item in read.list_ranges()]
        try:
            if self.store.is_remote:
                read_merged_ranges(self.store, ranges)
            else:
                self.store.read_ranges(ranges)
        except Exception as error:
            raise self._make_read_error(f"cannot be read ({type(error).__name__}: {error})") from error
        for key, read in zip(keys, reads, strict=True):
            data = _view_bytes(read.values)
            checksums = self._compute_checksums(key, read.piece.segment, read.pages.tolist(), data)
            if checksums != read.checksums[read.pages - read.pages[0]].tolist():
                raise self._make_read_error(f"is damaged (a checksum of {key} does not match)")
            if read.target is not None:
                read.target[...] = read.values[read.key]

    def _make_read_error(self, state: str) -> ScratchError:
        return ScratchError(
            f"an array in scratch={self.store.url!r} {state}. Every node and the client must reach that "
            "location, and nothing else may change it. If its objects are lost, compute the array again"
        )


def iterate_scratch_sources(expression: Expression) -> Iterator[Source]:
    return (leaf for leaf in iterate_leaves(expression) if type(leaf) is Source and leaf.scratch_name)


def find_scratch_names(expressions: Iterable[Expression]) -> set[str]:
    return {source.scratch_name for item in expressions for source in iterate_scratch_sources(item)}


def reads_scratch(expression: Expression) -> bool:
    return any(iterate_scratch_sources(expression))


def reads_only_scratch(expression: Expression) -> bool:
    """Return whether expression reads scratch, and no file."""
    return {bool(leaf.scratch_name) for leaf in iterate_leaves(expression) if type(leaf) is Source} == {True}


class WriterPayload(Payload):
    """In the driver: the kernel of a stage that writes the result of its launch to scratch."""

    __slots__ = ()


def select_values(values: NDArray[Any], _: object) -> NDArray[Any]:
    """The function of a map that delays the reads of values until its second operand exists."""
    return values


def skip_write(context: TaskContext, values: NDArray[Any]) -> None:
    """Replaces write_block when a launch is run only for its errors."""
    context.outputs[0][...] = 0

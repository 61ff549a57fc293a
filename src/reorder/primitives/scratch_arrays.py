"""Writes and reads the objects of one array in scratch.

An object is created once and never replaced, so no late task can change a value. A task that repeats a write
succeeds only if the object has its values, or with Stage.keeps_object. See journal/decisions/scratch.md.
"""

import errno
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.errors import ScratchConflictError, ScratchError
from reorder.primitives.block_store import BlockStore, Buffer, RangeRead
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import Expression, Source, iterate_leaves
from reorder.primitives.network_access import network_access
from reorder.primitives.payload import Payload, pack_importable
from reorder.primitives.scratch_layout import PageRead, ScratchLayout, Segment
from reorder.primitives.scratch_pages import (
    TABLE_ENTRY,
    choose_codec,
    compute_checksum,
    compute_object_seed,
    encode_page,
    load_decoder,
    record_write,
)
from reorder.protocol.grid import (
    Region,
    contains_region,
    get_cell_region,
    get_chunk_counts,
    get_region_shape,
    get_region_slices,
    get_relative_slices,
    ravel_index,
    replace_range,
)
from reorder.protocol.version import decode_dtype

MAX_BATCH_BYTES = 2 << 20
MAX_REMOTE_BATCH_BYTES = 32 << 20
"""Of the stored pages that are read together. Only requests to an object store run concurrently."""
MAX_GROUP_REQUESTS = 1024
"""Their tables are read together."""
MAX_PAGE_OFFSET = 1 << 62
"""A read at a larger offset can overflow off_t."""
WINDOW_ENTRY_COUNT = 512
MAX_CACHED_WINDOWS = 256

_table_windows: dict[tuple[str, str, int], bytearray] = {}
"""Parts of the tables that this process has read, by the URL of the store, the key and the first page."""

_held_regions: dict[str, tuple[Region, NDArray[Any]]] = {}
"""By prefix. See ScratchArray.hold_region."""


def _view_bytes(values: NDArray[Any]) -> memoryview:
    return values.reshape(-1).view(np.uint8).data


class _Request(NamedTuple):
    key: str
    seed: int
    page_count: int
    """Of the object."""
    read: PageRead
    target: NDArray[Any]


_Entry = tuple[int, ...]
"""The fields of TABLE_ENTRY."""


class _ObjectEncoder:
    """Iterating yields the stored pages, each while it is still in the processor's cache, and fills table."""

    def __init__(self, key: str, segments: Sequence[Segment], values: NDArray[Any], codec: int) -> None:
        self._seed, self._segments, self._values, self._codec = (
            compute_object_seed(key),
            segments,
            values,
            codec,
        )
        self.table = bytearray(TABLE_ENTRY.size * segments[-1].stop_page)
        self.nbytes = len(self.table)
        self.seconds = 0.0
        """Without the time of the consumer."""

    def __iter__(self) -> Iterator[Buffer]:
        start_time = time.perf_counter()
        for segment in self._segments:
            values, size = self._values[get_region_slices(segment.region)], segment.page_bytes
            view = _view_bytes(np.ascontiguousarray(values))
            for page, start in enumerate(range(0, len(view), size), segment.first_page):
                data, codec = encode_page(view[start : start + size], self._codec, values.itemsize)
                checksum = compute_checksum(data, self._seed, page, codec)
                TABLE_ENTRY.pack_into(
                    self.table, TABLE_ENTRY.size * page, self.nbytes, len(data), codec, checksum
                )
                self.nbytes += len(data)
                self.seconds += time.perf_counter() - start_time
                yield data
                start_time = time.perf_counter()


class ScratchArray:
    """The source of an array in scratch. Stored descriptions name this class and its attributes."""

    def __init__(self, store: BlockStore, prefix: str, layout: ScratchLayout, dtype_code: str) -> None:
        self.store = store
        self.prefix = prefix
        self.layout = layout
        self.dtype_code = dtype_code

    def _get_key(self, object_index: int) -> str:
        return f"{self.prefix}/{object_index}"

    def pack_writer(self, first_block: tuple[int, ...]) -> Payload:
        """Return write_block as a kernel. A remote array loads as a source, so that a relay serves it."""
        if not self.store.is_remote:
            return pack_importable(partial(self.write_block, first_block))
        return pack_importable(partial(write_remote_block, self.store.pack_payload(self).data, first_block))

    def write_block(self, first_block: tuple[int, ...], context: TaskContext, values: NDArray[Any]) -> None:
        """The kernel of a stage with one tile per object, starting at the index first_block of objects."""
        network_access.require_network()  # Only an executor that is not confined can create a file.
        indices = map(sum, zip(first_block, context.tile_index, strict=True))
        object_index = ravel_index(indices, get_chunk_counts(self.layout.objects))
        key, url = self._get_key(object_index), self.store.url
        encoder = _ObjectEncoder(key, self.layout.list_segments(object_index), values, choose_codec(url))
        start_time = time.perf_counter()
        try:
            self.store.check_prefix(self.prefix.rpartition("/")[0])  # Its file system may not be mounted.
            is_created = self.store.create_object_with_header(key, encoder.table, encoder)
        except Exception as error:
            is_full = isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)
            state = "is full" if is_full else "failed"
            raise ScratchError(f"scratch={url!r} {state} while writing {key}: {error}") from error
        record_write(url, encoder.nbytes, time.perf_counter() - start_time - encoder.seconds)
        if not (is_created or context.stage.keeps_object or self._has_values(object_index, values)):
            raise ScratchConflictError(
                f"a repeated task returned other values than {key} in scratch={url!r} has"
            )
        context.outputs[0][...] = 0

    def _has_values(self, object_index: int, values: NDArray[Any]) -> bool:
        stored = self[get_region_slices(get_cell_region(self.layout.objects, object_index))]
        return _view_bytes(stored) == _view_bytes(np.ascontiguousarray(values))

    @contextmanager
    def hold_region(self, region: Region) -> Iterator[None]:
        """Read region once, and serve the reads inside it from memory."""
        values = self[get_region_slices(region)]
        values.flags.writeable = False
        _held_regions[self.prefix] = region, values
        try:
            yield
        finally:
            del _held_regions[self.prefix]

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        region = tuple([(item.start, item.stop) for item in slices])
        if (held := _held_regions.get(self.prefix)) and held[0] == region:
            return held[1]
        self.read_into(region, out := np.empty(get_region_shape(region), decode_dtype(self.dtype_code)))
        return out

    def take_rows(self, region: Region, rows: NDArray[np.int64]) -> NDArray[Any]:
        """Return region, with the increasing indices rows in place of its range on axis 0."""
        out = np.empty((len(rows), *get_region_shape(region)[1:]), decode_dtype(self.dtype_code))
        self.read_into(replace_range(region, 0, int(rows[0]), int(rows[-1]) + 1), out, rows)
        return out

    def read_into(self, region: Region, out: NDArray[Any], rows: NDArray[np.int64] | None = None) -> None:
        if (held := _held_regions.get(self.prefix)) and contains_region(held[0], region):
            first, *others = get_relative_slices(region, held[0])
            out[...] = held[1][(first if rows is None else rows - held[0][0][0], *others)]
            return
        try:
            self._read_region(region, out, rows)
        except ScratchError:
            # find_failures writes a deleted array again, and may choose other codecs.
            _table_windows.clear()
            self._read_region(region, out, rows)

    def _read_region(self, region: Region, out: NDArray[Any], rows: NDArray[np.int64] | None) -> None:
        requests, dtype = self._iterate_requests(region, out, rows), decode_dtype(self.dtype_code)
        max_bytes = MAX_REMOTE_BATCH_BYTES if self.store.is_remote else MAX_BATCH_BYTES
        while group := list(islice(requests, MAX_GROUP_REQUESTS)):
            batch, nbytes = list[tuple[_Request, list[_Entry]]](), 0
            for request, entries in zip(group, self._read_tables(group), strict=True):
                batch.append((request, entries))
                nbytes += sum([entry[1] for entry in entries])
                if nbytes >= max_bytes or request is group[-1]:
                    self._read_pages(batch, nbytes, dtype)
                    batch, nbytes = [], 0

    def _iterate_requests(
        self, region: Region, out: NDArray[Any], rows: NDArray[np.int64] | None
    ) -> Iterator[_Request]:
        for object_index, page_count, slices, reads in self.layout.plan_reads(region, rows):
            key, part = self._get_key(object_index), out[slices]
            seed = compute_object_seed(key)
            for read in reads:
                yield _Request(key, seed, page_count, read, part[read.target_key])

    def _read_tables(self, requests: Sequence[_Request]) -> list[list[_Entry]]:
        """Return the entries of the pages of each request."""
        windows, result = self._load_table_windows(requests), []
        for key, _, _, read, _ in requests:
            entries = []
            for page in read.pages:
                index = page % WINDOW_ENTRY_COUNT
                entries.append(
                    entry := TABLE_ENTRY.unpack_from(windows[key, page - index], TABLE_ENTRY.size * index)
                )
                if entry[0] > MAX_PAGE_OFFSET or entry[1] > read.page_bytes:
                    raise self._make_read_error(f"is damaged (the table of {key} has an invalid entry)")
            result.append(entries)
        return result

    def _load_table_windows(self, requests: Sequence[_Request]) -> dict[tuple[str, int], bytearray]:
        url, windows, ranges = self.store.url, dict[tuple[str, int], bytearray](), list[RangeRead]()
        for key, _, page_count, (pages, *_), _ in requests:
            for first in range(pages[0] - pages[0] % WINDOW_ENTRY_COUNT, pages[-1] + 1, WINDOW_ENTRY_COUNT):
                if (key, first) not in windows:
                    if (window := _table_windows.pop((url, key, first), None)) is None:
                        window = bytearray(TABLE_ENTRY.size * min(WINDOW_ENTRY_COUNT, page_count - first))
                        ranges.append((key, TABLE_ENTRY.size * first, memoryview(window)))
                    windows[key, first] = window
        if ranges:
            self._read_ranges(ranges)
        _table_windows.update({(url, *name): window for name, window in windows.items()})
        for name in list(_table_windows)[:-MAX_CACHED_WINDOWS]:
            _table_windows.pop(name, None)
        return windows

    def _read_pages(
        self, batch: Sequence[tuple[_Request, list[_Entry]]], nbytes: int, dtype: np.dtype[Any]
    ) -> None:
        buffer, position = np.empty(nbytes, np.uint8).data, 0
        runs: list[list[Any]] = []  # The key, start and stop in the object, and the start in buffer.
        for (key, *_), entries in batch:
            for offset, size, _, _ in entries:
                if runs and runs[-1][2] == offset and runs[-1][0] == key:
                    runs[-1][2] += size
                else:
                    runs.append([key, offset, offset + size, position])
                position += size
        self._read_ranges([(key, start, buffer[at : at + stop - start]) for key, start, stop, at in runs])
        position = 0
        for (key, seed, _, (pages, page_bytes, shape, source_key, _), target), entries in batch:
            is_direct = source_key is None and target.flags.c_contiguous and target.dtype == dtype
            values = target if is_direct else np.empty(shape, dtype)
            view, start = _view_bytes(values), 0
            for page, (_, size, codec, checksum) in zip(pages, entries, strict=True):
                data = buffer[position : (position := position + size)]
                if compute_checksum(data, seed, page, codec) != checksum:
                    raise self._make_read_error(f"is damaged (a checksum of {key} does not match)")
                load_decoder(codec)(data, view[start : (start := start + page_bytes)])
            if not is_direct:
                target[...] = values if source_key is None else values[source_key]

    def _read_ranges(self, ranges: Sequence[RangeRead]) -> None:
        try:
            self.store.read_ranges(ranges)
        except Exception as error:
            raise self._make_read_error(f"cannot be read ({type(error).__name__}: {error})") from error

    def _make_read_error(self, state: str) -> ScratchError:
        return ScratchError(
            f"an array in scratch={self.store.url!r} {state}. Every node and the client must reach that "
            "location, and nothing else may change it. If its objects are lost, compute the array again"
        )


def write_remote_block(array_pickle: bytes, *arguments: Any) -> None:
    Payload(array_pickle).load().write_block(*arguments)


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

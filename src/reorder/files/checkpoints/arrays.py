"""The source that reads an array of a checkpoint, and the kernel that writes one."""

from collections import deque
from concurrent.futures import Future
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import numpy as np
from msgspec import Struct, msgpack
from numpy.typing import NDArray

from reorder.errors import CorruptSourceError
from reorder.files.checkpoints.layout import ArrayLayout
from reorder.files.checkpoints.objects import (
    OBJECT_ID_BYTES,
    EncodedObject,
    ObjectId,
    ParentObject,
    encode_box,
    get_object_key,
    read_box,
    read_header,
    split_ids,
    verify_frames,
)
from reorder.files.checkpoints.threads import RequestPool
from reorder.primitives.block_store import BlockStore
from reorder.primitives.execution import TaskContext, send_result
from reorder.protocol.grid import (
    Region,
    get_cell_region,
    get_region_shape,
    get_relative_slices,
    is_empty_region,
    split_region,
)

TABLE_PAGE_ROWS = 2048
MAX_CONCURRENT_OBJECTS = 4
"""Per task."""

_TABLE_PAGE_SHAPE = (TABLE_PAGE_ROWS, OBJECT_ID_BYTES)


class ArrayEntry(Struct, frozen=True):
    """An array in a manifest. Stored descriptions name this class."""

    layout: ArrayLayout
    table_id: str
    """In hexadecimal. The table lists the object of each box, and then the others that these need."""
    table_length: int


def encode_table(write_id: bytes, object_ids: list[ObjectId]) -> EncodedObject:
    table = np.frombuffer(b"".join(object_ids), np.uint8).reshape(-1, OBJECT_ID_BYTES)
    return encode_box(write_id, table, _TABLE_PAGE_SHAPE)


def read_table(store: BlockStore, entry: ArrayEntry, start: int = 0, stop: int | None = None) -> bytes:
    """Return the concatenated ids from index start to stop."""
    if not entry.table_length:
        return b""
    shape = (entry.table_length, OBJECT_ID_BYTES)
    region = (start, min(stop or entry.table_length, entry.table_length)), (0, OBJECT_ID_BYTES)
    header = read_header(store, bytes.fromhex(entry.table_id), shape, _TABLE_PAGE_SHAPE)
    table = np.empty(get_region_shape(region), np.uint8)
    read_box(store, header, shape, _TABLE_PAGE_SHAPE, region, table)
    return table.tobytes()


def list_object_ids(store: BlockStore, entry: ArrayEntry) -> list[ObjectId]:
    """Return every object that reading the array can need."""
    return [bytes.fromhex(entry.table_id), *split_ids(read_table(store, entry))] if entry.table_length else []


# An id determines the contents of its object, so neither cache can be out of date.
_read_cached_table = lru_cache(maxsize=256)(read_table)
_read_cached_header = lru_cache(maxsize=16)(read_header)


def _view_part(values: NDArray[Any], part: Region, region: Region) -> NDArray[Any]:
    return values[get_relative_slices(part, region)] if region else values


def _find_object_id(store: BlockStore, entry: ArrayEntry, box_index: int) -> ObjectId:
    start = box_index - (row := box_index % TABLE_PAGE_ROWS)
    table = _read_cached_table(store, entry, start, start + TABLE_PAGE_ROWS)
    return table[row * OBJECT_ID_BYTES : (row + 1) * OBJECT_ID_BYTES]


@dataclass(frozen=True)
class CheckpointSource:
    """Stored descriptions name this class. Its size does not depend on the number of objects."""

    store: BlockStore
    entry: ArrayEntry

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        region = tuple([(item.start, item.stop) for item in slices])
        self.read_into(region, out := np.empty(get_region_shape(region), self.entry.layout.dtype))
        return out

    def read_into(self, region: Region, out: NDArray[Any]) -> None:
        layout = self.entry.layout
        if is_empty_region(region) or not layout.nbytes:
            return

        def read_part(item: tuple[int, Region]) -> None:
            index, part = item
            shape = get_region_shape(box := get_cell_region(layout.boxes, index))
            object_id = _find_object_id(self.store, self.entry, index)
            header = _read_cached_header(self.store, object_id, shape, layout.page_shape)
            inner = tuple([(item.start, item.stop) for item in get_relative_slices(part, box)])
            target = _view_part(values, part, region)
            read_box(self.store, header, shape, layout.page_shape, inner, target)

        values = out if out.dtype == layout.dtype else np.empty(out.shape, layout.dtype)
        parts = split_region(layout.boxes, region)
        if self.store.is_remote and len(parts) > 1:
            with RequestPool(MAX_CONCURRENT_OBJECTS) as pool:
                list(pool.map(read_part, parts))
        else:
            list(map(read_part, parts))
        if values is not out:
            out[...] = values

    def identify_region(self, region: Region) -> object:
        """See input_keys.IdentifiableSource."""
        return self.entry, region


class BoxReport(Struct, array_like=True):
    """What a task has done for one box."""

    array_index: int
    box_index: int
    object_id: ObjectId
    reused_ids: set[ObjectId]
    written_bytes: int
    damage: str = ""
    """What a CheckpointVerifier has found."""


@dataclass(frozen=True)
class CheckpointVerifier:
    """A kernel whose tiles are the boxes of entry. It reads their frames, and ignores its operand."""

    store: BlockStore
    array_index: int
    entry: ArrayEntry

    def __call__(self, context: TaskContext, values: NDArray[Any]) -> None:
        with RequestPool(MAX_CONCURRENT_OBJECTS) as pool:
            reports = pool.map(self._verify_box, split_region(self.entry.layout.boxes, context.region))
            send_result(msgpack.encode(list(reports)))

    def _verify_box(self, item: tuple[int, Region]) -> BoxReport:
        report = BoxReport(self.array_index, item[0], b"", set(), 0)
        try:
            object_id = _find_object_id(self.store, self.entry, item[0])
            header = read_header(
                self.store, object_id, get_region_shape(item[1]), self.entry.layout.page_shape
            )
            verify_frames(self.store, set(header))
        except CorruptSourceError as error:
            report.damage = str(error)
        return report


@dataclass(frozen=True)
class CheckpointSink:
    """A kernel whose tiles are the boxes of layout. Its objects are invisible until a manifest exists."""

    store: BlockStore
    write_id: bytes
    array_index: int
    layout: ArrayLayout
    parent: ArrayEntry | None

    def __call__(self, context: TaskContext, values: NDArray[Any]) -> None:
        send_result(msgpack.encode(self.write_region(context.region, values)))

    def write_region(self, region: Region, values: NDArray[Any]) -> list[BoxReport]:
        """Encode each box while the requests of others are in flight."""
        values, boxes = np.asarray(values, self.layout.dtype), split_region(self.layout.boxes, region)
        reports, writes = [], deque[Future[BoxReport]]()
        with RequestPool(MAX_CONCURRENT_OBJECTS) as pool:
            parent_objects = pool.map(self._read_parent_object, [box for _, box in boxes])
            for (index, box), parent_object in zip(boxes, parent_objects, strict=True):
                box_values = _view_part(values, box, region)
                try:
                    item = encode_box(self.write_id, box_values, self.layout.page_shape, parent_object)
                except OSError:
                    item = encode_box(self.write_id, box_values, self.layout.page_shape)
                if len(writes) == MAX_CONCURRENT_OBJECTS:
                    reports.append(writes.popleft().result())
                writes.append(pool.submit(self._write_box, index, box_values, item))
            return reports + [write.result() for write in writes]

    def _write_box(self, index: int, values: NDArray[Any], item: EncodedObject) -> BoxReport:
        """A prune may leave only this checkpoint, so it reuses no page that it has not read."""
        try:
            reused_ids = verify_frames(self.store, item.reused_pages) - {item.object_id}
        except OSError:
            item, reused_ids = encode_box(self.write_id, values, self.layout.page_shape), set()
        if item.buffers:
            self.store.put_object(get_object_key(item.object_id), item.buffers)
        return BoxReport(self.array_index, index, item.object_id, reused_ids, sum(map(len, item.buffers)))

    def _read_parent_object(self, box: Region) -> ParentObject | None:
        """Whatever is damaged in the parent is written again."""
        parent, page_shape = self.parent, self.layout.page_shape
        if (
            parent is None
            or not parent.table_length
            or (parent.layout.dtype_code, parent.layout.page_shape) != (self.layout.dtype_code, page_shape)
            or (index := parent.layout.find_box(box)) is None
        ):
            return None
        try:
            object_id = _find_object_id(self.store, parent, index)
            header = read_header(self.store, object_id, get_region_shape(box), page_shape)
        except OSError:
            return None
        return ParentObject(self.store, object_id, header)

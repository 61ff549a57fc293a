"""The object of one box of an array: a header, and the compressed pages that no earlier object supplies.

An object's id ends with the hash of its header, and the header has the hashes of all pages. A page of which
little has changed is stored as a delta: the entry of an earlier whole page, and the XOR of their values.
"""

import re
import secrets
import struct
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from math import prod
from typing import Any, NamedTuple

import numpy as np
from numcodecs import blosc
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest, xxh3_128_digest

from reorder.errors import CorruptSourceError
from reorder.files.zarr_layout import count_cells, get_selection_slices, iterate_cells, make_selection
from reorder.primitives.block_store import BlockStore, RangeRead, TruncatedObjectError
from reorder.primitives.source_io import read_counter
from reorder.protocol.grid import Region, make_full_region, ravel_index

ObjectId = bytes
"""The id of the write that created the object, followed by the hash of its header."""

OBJECT_PREFIX = "objects"
WRITE_ID_BYTES = 16
OBJECT_ID_BYTES = 32

MAX_REUSED_OBJECTS = 8
"""Bounds the requests that reading one box takes."""
MIN_REUSED_FRACTION = 0.25
"""Of the pages of an earlier object. This bounds the dead bytes that a checkpoint keeps from pruning."""
MAX_REMOTE_GAP_BYTES = 1 << 20
"""Unneeded bytes between two pages that cost less than another request."""
MAX_VERIFIED_BYTES = 8 << 20
"""Bounds the buffers of verify_frames."""
MAX_DELTA_FRACTION = 0.5
"""Of the frame of the whole page. Reading a delta also takes its base."""
DELTA_SAMPLE_COUNT = 4
"""If none of this many changed pages of a box gives a delta, the old values of the others are not read."""

_GENERATION_BYTES = 8
_OWN_OBJECT = bytes(OBJECT_ID_BYTES)
_PAGE_ENTRY = struct.Struct("<16s32sQIIQ")
_DELTA_FLAG = 1 << 31


class Page(NamedTuple):
    """An entry of a header."""

    content_hash: bytes
    """Of the values."""
    object_id: ObjectId
    offset: int
    length: int
    count_and_flag: int
    checksum: int
    """Of the compressed bytes. Blosc must not receive damaged input."""

    @property
    def object_page_count(self) -> int:
        """The number of pages that object_id stores."""
        return self.count_and_flag & ~_DELTA_FLAG

    @property
    def is_delta(self) -> bool:
        return bool(self.count_and_flag & _DELTA_FLAG)


class EncodedObject(NamedTuple):
    object_id: ObjectId
    buffers: list[bytes]
    """Empty if the object exists."""
    reused_pages: set[Page]
    """Those that are already in the store, including the bases of deltas."""


def make_write_id(generation: int) -> bytes:
    return generation.to_bytes(_GENERATION_BYTES) + secrets.token_bytes(WRITE_ID_BYTES - _GENERATION_BYTES)


def get_write_generation(name: str) -> int | None:
    """Return None unless name is the hexadecimal id of a write."""
    is_write_id = re.fullmatch(f"[0-9a-f]{{{2 * WRITE_ID_BYTES}}}", name)
    return int(name[: 2 * _GENERATION_BYTES], 16) if is_write_id else None


def get_write_prefix(write_id: bytes) -> str:
    return f"{OBJECT_PREFIX}/{write_id.hex()}"


def get_object_key(object_id: ObjectId) -> str:
    return f"{get_write_prefix(object_id[:WRITE_ID_BYTES])}/{object_id[WRITE_ID_BYTES:].hex()}"


def split_ids(data: bytes) -> list[ObjectId]:
    return [data[offset : offset + OBJECT_ID_BYTES] for offset in range(0, len(data), OBJECT_ID_BYTES)]


def _make_damage_error(store: BlockStore, object_id: ObjectId, part: str) -> CorruptSourceError:
    url = store.get_url(get_object_key(object_id))
    return CorruptSourceError(f"checkpoint object {url} is damaged: {part} does not match its hash")


def _make_missing_error(url: str) -> CorruptSourceError:
    return CorruptSourceError(
        f"checkpoint object {url} is missing: it was deleted, its checkpoint was pruned, or this host does "
        "not have that file system"
    )


def check_objects_exist(store: BlockStore, object_ids: Iterable[ObjectId]) -> None:
    """List the prefix of each write. This reads no object."""
    keys = set(map(get_object_key, object_ids))
    for prefix in {key.rpartition("/")[0] for key in keys}:
        keys.difference_update(f"{prefix}/{name}" for name in store.list_names(prefix))
    if keys:
        raise _make_missing_error(store.get_url(min(keys)))


def _read_ranges(store: BlockStore, ranges: Sequence[RangeRead]) -> None:
    try:
        store.read_ranges(ranges)
    except FileNotFoundError as error:
        raise _make_missing_error(error.filename) from None
    except TruncatedObjectError as error:
        raise CorruptSourceError(f"checkpoint object {error.filename} is damaged: {error.strerror}") from None
    read_counter.add_bytes(sum(buffer.nbytes for _, _, buffer in ranges))


def read_header(
    store: BlockStore, object_id: ObjectId, shape: tuple[int, ...], page_shape: tuple[int, ...]
) -> list[Page]:
    header = bytearray(prod(count_cells(shape, page_shape)) * _PAGE_ENTRY.size)
    _read_ranges(store, [(get_object_key(object_id), 0, memoryview(header))])
    if xxh3_128_digest(header) != object_id[WRITE_ID_BYTES:]:
        raise _make_damage_error(store, object_id, "its header")
    return [
        Page(content_hash, object_id if holder_id == _OWN_OBJECT else holder_id, *fields)
        for content_hash, holder_id, *fields in _PAGE_ENTRY.iter_unpack(header)
    ]


def _read_frames(store: BlockStore, pages: Collection[Page]) -> Iterator[tuple[Page, memoryview]]:
    """Yield each of pages with its verified compressed bytes."""
    max_gap = MAX_REMOTE_GAP_BYTES if store.is_remote else 0
    runs: list[list[Page]] = []
    for page in sorted(pages, key=lambda page: (page.object_id, page.offset)):
        last = runs[-1][-1] if runs else None
        if last and last.object_id == page.object_id and page.offset <= last.offset + last.length + max_gap:
            runs[-1].append(page)
        else:
            runs.append([page])
    buffers = [np.empty(run[-1].offset + run[-1].length - run[0].offset, np.uint8).data for run in runs]
    pairs = list(zip(runs, buffers, strict=True))
    _read_ranges(store, [(get_object_key(run[0].object_id), run[0].offset, buffer) for run, buffer in pairs])
    for run, buffer in pairs:
        for page in run:
            compressed = buffer[page.offset - run[0].offset :][: page.length]
            if xxh3_64_intdigest(compressed) != page.checksum:
                raise _make_damage_error(store, page.object_id, f"the page at offset={page.offset}")
            yield page, compressed


def _get_base(frame: memoryview) -> Page:
    return Page(*_PAGE_ENTRY.unpack_from(frame))


def _xor_bytes(first: bytes | memoryview, second: bytes | memoryview) -> memoryview:
    return (np.frombuffer(first, np.uint8) ^ np.frombuffer(second, np.uint8)).data


def _read_pages(store: BlockStore, pages: Collection[Page]) -> Iterator[tuple[Page, bytes | memoryview]]:
    """Yield each of pages with its verified values."""

    def verify_values(page: Page, data: bytes | memoryview) -> tuple[Page, bytes | memoryview]:
        if xxh3_128_digest(data) != page.content_hash:
            raise _make_damage_error(store, page.object_id, f"the page at offset={page.offset}")
        return page, data

    deltas: dict[Page, list[tuple[Page, memoryview]]] = {}
    for page, frame in _read_frames(store, pages):
        if page.is_delta:
            deltas.setdefault(_get_base(frame), []).append((page, frame[_PAGE_ENTRY.size :]))
        else:
            yield verify_values(page, blosc.decompress(frame))
    for base, data in _read_pages(store, deltas) if deltas else ():
        for page, frame in deltas[base]:
            yield verify_values(page, _xor_bytes(data, blosc.decompress(frame)))


def _iterate_batches(pages: Collection[Page]) -> Iterator[list[Page]]:
    ordered = sorted(pages, key=lambda page: (page.object_id, page.offset))
    batch_size = max(1, MAX_VERIFIED_BYTES // max([page.length for page in pages], default=1))
    return (ordered[start : start + batch_size] for start in range(0, len(ordered), batch_size))


def _read_bases(store: BlockStore, pages: Iterable[Page]) -> dict[Page, Page]:
    """Return the base of each delta among pages."""
    batches = _iterate_batches({page for page in pages if page.is_delta})
    return {page: _get_base(frame) for batch in batches for page, frame in _read_frames(store, batch)}


def verify_frames(store: BlockStore, pages: Collection[Page]) -> set[ObjectId]:
    """Compare the checksums of pages and their bases, without decompressing them. Return their objects."""
    whole_pages = {page for page in pages if not page.is_delta}.union(_read_bases(store, pages).values())
    for batch in _iterate_batches(whole_pages):
        for _ in _read_frames(store, batch):
            pass
    return {page.object_id for page in (*pages, *whole_pages)}


def verify_pages(store: BlockStore, header: Sequence[Page]) -> None:
    for _ in _read_pages(store, set(header)):
        pass


def read_box(
    store: BlockStore,
    header: Sequence[Page],
    shape: tuple[int, ...],
    page_shape: tuple[int, ...],
    region: Region,
    out: NDArray[Any],
) -> None:
    """Write region of a box of shape to out, which has its dtype. Only the pages in region are read."""
    counts = count_cells(shape, page_shape)
    targets: dict[Page, list[tuple[Any, ...]]] = {}
    for cell in iterate_cells(make_selection(region), page_shape):
        targets.setdefault(header[ravel_index(cell.position, counts)], []).append(cell)
    for page, data in _read_pages(store, targets):
        for position, selection, outer_key in targets[page]:
            lengths = [
                min(size, length - index * size)
                for size, length, index in zip(page_shape, shape, position, strict=True)
            ]
            out[outer_key] = np.ndarray(lengths, out.dtype, data)[get_selection_slices(selection)]


def _select_reused_hashes(needed_pages: dict[bytes, tuple[Page, ...]]) -> set[bytes]:
    """needed_pages has, by the hash of a page, the earlier ones from which it could be read."""
    while True:
        pages = {page for items in needed_pages.values() for page in items}
        counts = dict(Counter(page.object_id for page in pages).most_common(MAX_REUSED_OBJECTS))
        refused_pages = {
            page
            for page in pages
            if counts.get(page.object_id, 0) < MIN_REUSED_FRACTION * page.object_page_count
        }
        if not refused_pages:
            return set(needed_pages)
        needed_pages = {key: items for key, items in needed_pages.items() if refused_pages.isdisjoint(items)}


def _view_bytes(values: NDArray[Any]) -> memoryview:
    return np.ascontiguousarray(values).reshape(-1).view(np.uint8).data


def _copy_fields(values: NDArray[Any], out: NDArray[Any]) -> None:
    if values.dtype.names is None:
        out[...] = values
    for name in values.dtype.names or ():
        _copy_fields(values[name], out[name])


def _clear_padding(values: NDArray[Any]) -> NDArray[Any]:
    """The result has no fields, because NumPy leaves the padding undefined in each copy that has them."""
    cleared = np.zeros(values.shape, values.dtype)
    _copy_fields(values, cleared)
    return cleared.view((np.void, values.itemsize))


def _compress_page(data: memoryview, itemsize: int, is_delta: bool = False) -> bytes:
    """LZ4 spends 3 bytes on each run of zeros, which in the delta of a few columns is short."""
    codec, level = (b"zstd", 1) if is_delta else (b"lz4", 5)
    compressed: bytes = blosc.compress(data, codec, level, blosc.SHUFFLE, 0, min(itemsize, 8))
    return compressed


class _Change(NamedTuple):
    content_hash: bytes
    values: NDArray[Any]
    base: Page
    max_length: float


def _encode_deltas(store: BlockStore, changes: list[_Change]) -> dict[bytes, tuple[Page, bytes]]:
    """Return the base and the frame of each small delta, by the hash of its page."""
    deltas = {}
    step = max(1, len(changes) // DELTA_SAMPLE_COUNT)
    for is_sample in (True, False):
        by_base: dict[Page, list[_Change]] = {}
        for index, change in enumerate(changes):
            if (index % step == step // 2) == is_sample:
                by_base.setdefault(change.base, []).append(change)
        for batch in _iterate_batches(by_base):
            for base, old_data in _read_pages(store, batch):
                for content_hash, values, _, max_length in by_base[base]:
                    difference = _xor_bytes(old_data, _view_bytes(values))
                    frame = _PAGE_ENTRY.pack(*base) + _compress_page(
                        difference, values.itemsize, is_delta=True
                    )
                    if len(frame) <= max_length:
                        deltas[content_hash] = (base, frame)
        if not deltas:
            break
    return deltas


class ParentObject(NamedTuple):
    """The object of the same box in the latest checkpoint, with the same dtype and shape of pages."""

    store: BlockStore
    object_id: ObjectId
    pages: Sequence[Page]


def encode_box(
    write_id: bytes, values: NDArray[Any], page_shape: tuple[int, ...], parent: ParentObject | None = None
) -> EncodedObject:
    """Return the object of values. This raises OSError if it reads a damaged page of parent."""
    if values.dtype.names:
        values = _clear_padding(values)
    cells = iterate_cells(make_selection(make_full_region(values.shape)), page_shape)
    views = [values[cell.outer_key] for cell in cells]
    old_pages = {page.content_hash: page for page in parent.pages} if parent else {}
    hashes, frames, delta_hashes = list[bytes](), dict[bytes, bytes](), set[bytes]()
    for view in views:  # A page is compressed while it is in the processor's cache.
        hashes.append(content_hash := xxh3_128_digest(data := _view_bytes(view)))
        if content_hash not in old_pages and content_hash not in frames:
            frames[content_hash] = _compress_page(data, values.itemsize)
    pages, reused_pages = dict[bytes, Page](), set[Page]()
    if parent is not None:
        if hashes == [page.content_hash for page in parent.pages]:
            return EncodedObject(parent.object_id, [], set(parent.pages))
        bases = _read_bases(parent.store, parent.pages)
        changes = {
            key: _Change(key, view, bases.get(page, page), MAX_DELTA_FRACTION * len(frames[key]))
            for key, view, page in zip(hashes, views, parent.pages, strict=True)
            if key in frames
        }
        deltas = _encode_deltas(parent.store, list(changes.values()))
        needed_pages: dict[bytes, tuple[Page, ...]] = {key: (base,) for key, (base, _) in deltas.items()}
        needed_pages |= {key: (page, bases.get(page, page)) for key in hashes if (page := old_pages.get(key))}
        for key in _select_reused_hashes(needed_pages):
            reused_pages.update(needed_pages[key])
            if key in deltas:
                frames[key] = deltas[key][1]
                delta_hashes.add(key)
            else:
                pages[key] = old_pages[key]
        for key, view in zip(hashes, views, strict=True):
            if key not in pages and key not in frames:
                frames[key] = _compress_page(_view_bytes(view), values.itemsize)
    offset = len(hashes) * _PAGE_ENTRY.size
    for key, frame in frames.items():
        count_and_flag = len(frames) | _DELTA_FLAG * (key in delta_hashes)
        pages[key] = Page(key, _OWN_OBJECT, offset, len(frame), count_and_flag, xxh3_64_intdigest(frame))
        offset += len(frame)
    header = b"".join([_PAGE_ENTRY.pack(*pages[key]) for key in hashes])
    return EncodedObject(write_id + xxh3_128_digest(header), [header, *frames.values()], reused_pages)

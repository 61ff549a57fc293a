"""The object of one box of an array: a header, and the compressed pages that no earlier object supplies.

An object's id ends with the hash of its header, and the header has the hashes of all pages.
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

_GENERATION_BYTES = 8
_OWN_OBJECT = bytes(OBJECT_ID_BYTES)
_PAGE_ENTRY = struct.Struct("<16s32sQIIQ")


class Page(NamedTuple):
    """An entry of a header."""

    content_hash: bytes
    """Of the values."""
    object_id: ObjectId
    offset: int
    length: int
    object_page_count: int
    """The number of pages that object_id stores."""
    checksum: int
    """Of the compressed bytes. Blosc must not receive damaged input."""


class EncodedObject(NamedTuple):
    object_id: ObjectId
    buffers: list[bytes]
    """Empty if the object exists."""
    reused_pages: set[Page]
    """Those that are already in the store."""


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


def _read_pages(store: BlockStore, pages: Collection[Page]) -> Iterator[tuple[Page, bytes]]:
    """Yield each of pages with its verified values."""
    for page, compressed in _read_frames(store, pages):
        if xxh3_128_digest(data := blosc.decompress(compressed)) != page.content_hash:
            raise _make_damage_error(store, page.object_id, f"the page at offset={page.offset}")
        yield page, data


def verify_frames(store: BlockStore, pages: Collection[Page]) -> None:
    """Compare the checksums of pages, without decompressing them."""
    ordered = sorted(pages, key=lambda page: (page.object_id, page.offset))
    batch_size = max(1, MAX_VERIFIED_BYTES // max([page.length for page in pages], default=1))
    for start in range(0, len(ordered), batch_size):
        for _ in _read_frames(store, ordered[start : start + batch_size]):
            pass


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


def _select_reused_pages(hashes: Collection[bytes], old_pages: Sequence[Page]) -> dict[bytes, Page]:
    candidates = {page.content_hash: page for page in old_pages if page.content_hash in hashes}
    counts = Counter(page.object_id for page in candidates.values())
    counts = Counter(dict(counts.most_common(MAX_REUSED_OBJECTS)))
    return {
        content_hash: page
        for content_hash, page in candidates.items()
        if counts[page.object_id] >= MIN_REUSED_FRACTION * page.object_page_count
    }


def _view_bytes(values: NDArray[Any]) -> memoryview:
    return np.ascontiguousarray(values).reshape(-1).view(np.uint8).data


def encode_box(
    write_id: bytes,
    values: NDArray[Any],
    page_shape: tuple[int, ...],
    old_id: ObjectId = _OWN_OBJECT,
    old_pages: Sequence[Page] = (),
) -> EncodedObject:
    """Return the object of values. old_pages is the header of old_id, which has the same shapes."""
    keys = [
        cell.outer_key for cell in iterate_cells(make_selection(make_full_region(values.shape)), page_shape)
    ]
    old_hashes, hashes = {page.content_hash for page in old_pages}, list[bytes]()
    new_pages: dict[bytes, bytes] = {}

    def compress_page(data: memoryview) -> bytes:
        compressed: bytes = blosc.compress(data, b"lz4", 5, blosc.SHUFFLE, 0, min(values.itemsize, 8))
        return compressed

    for key in keys:  # A page is compressed while it is in the processor's cache.
        hashes.append(content_hash := xxh3_128_digest(data := _view_bytes(values[key])))
        if content_hash not in old_hashes and content_hash not in new_pages:
            new_pages[content_hash] = compress_page(data)
    if hashes == [page.content_hash for page in old_pages]:
        return EncodedObject(old_id, [], set(old_pages))
    pages = _select_reused_pages(set(hashes), old_pages)
    reused_pages = set(pages.values())
    for key, content_hash in zip(keys, hashes, strict=True):
        if content_hash not in pages and content_hash not in new_pages:
            new_pages[content_hash] = compress_page(_view_bytes(values[key]))
    offset = len(hashes) * _PAGE_ENTRY.size
    for content_hash, compressed in new_pages.items():
        checksum = xxh3_64_intdigest(compressed)
        pages[content_hash] = Page(
            content_hash, _OWN_OBJECT, offset, len(compressed), len(new_pages), checksum
        )
        offset += len(compressed)
    header = b"".join([_PAGE_ENTRY.pack(*pages[content_hash]) for content_hash in hashes])
    return EncodedObject(write_id + xxh3_128_digest(header), [header, *new_pages.values()], reused_pages)

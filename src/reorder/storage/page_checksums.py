"""A checksum for each page of a large block on disk, so that the reader of a part verifies only that part.

The table of checksums follows the block in its file. The checksum of the whole block remains the authority:
a page that does not match only makes the reader verify the whole block.
See journal/decisions/page-checksums.md.
"""

import os
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from reorder.protocol.grid import Region
from reorder.protocol.messages import Location

CHECKED_PAGE_BYTES = 4096
MIN_BLOCK_BYTES = 1 << 20
"""A smaller block has no table."""
MAX_PAGE_FRACTION = 0.6
"""Beyond this fraction of the pages, the checksum of the whole block is faster."""
_ENTRY = np.dtype("<u8")
_INDEX_MULTIPLIER = 0x9E3779B97F4A7C15
_PAGES_PER_READ = 128


class BlockPart(NamedTuple):
    """A region of a C-ordered block, relative to the block."""

    block_shape: tuple[int, ...]
    itemsize: int
    region: Region
    selection: tuple[int, tuple[int, ...]] | None = None
    """(axis, increasing indices), if the part has only these indices of the range of region on that axis."""


def get_table_bytes(nbytes: int) -> int:
    return _ENTRY.itemsize * -(-nbytes // CHECKED_PAGE_BYTES) if nbytes >= MIN_BLOCK_BYTES else 0


def hash_pages(data: memoryview) -> list[int]:
    starts = range(0, len(data), CHECKED_PAGE_BYTES)
    return [xxh3_64_intdigest(data[start : start + CHECKED_PAGE_BYTES]) for start in starts]


def encode_table(page_hashes: list[int], checksum: int) -> bytes:
    return _make_entries(page_hashes, np.arange(len(page_hashes)), checksum).tobytes()


def _make_entries(page_hashes: list[int], pages: NDArray[np.intp], checksum: int) -> NDArray[np.uint64]:
    """An entry depends on its block and index, so that a stale or misplaced page and entry do not match."""
    keys = pages.astype(np.uint64) * np.uint64(_INDEX_MULTIPLIER) + np.uint64(checksum)
    return (np.array(page_hashes, np.uint64) ^ keys).astype(_ENTRY)


def find_pages(part: BlockPart) -> NDArray[np.intp]:
    """Return the sorted indices of the pages that hold part."""
    starts, run_bytes, stride = np.zeros(1, np.intp), part.itemsize, part.itemsize
    selected_axis, selected_indices = part.selection or (None, ())
    for axis, (start, stop) in reversed(list(enumerate(part.region))):
        if start >= stop:
            return starts[:0]
        if axis == selected_axis and stride >= CHECKED_PAGE_BYTES:
            starts = (np.array(selected_indices)[:, None] * stride + starts).ravel()
        elif len(starts) == 1 and stride - run_bytes < CHECKED_PAGE_BYTES:  # No page fits between two runs.
            starts += start * stride
            run_bytes += (stop - start - 1) * stride
        else:
            starts = (np.arange(start, stop)[:, None] * stride + starts).ravel()
        stride *= part.block_shape[axis]
    first_pages, last_pages = starts // CHECKED_PAGE_BYTES, (starts + run_bytes - 1) // CHECKED_PAGE_BYTES
    offsets = np.arange((last_pages - first_pages).max() + 1)
    pages = np.minimum(first_pages[:, None] + offsets, last_pages[:, None]).ravel()
    return np.asarray(pages[np.diff(pages, prepend=-1) > 0])


def is_part_intact(descriptor: int, location: Location, checksum: int, part: BlockPart | None) -> bool:
    """Return whether the table confirms part. If not, the caller has to verify the whole block."""
    if part is None or not location.has_page_checksums:
        return False
    pages = find_pages(part)
    if not len(pages):
        return True
    if len(pages) * CHECKED_PAGE_BYTES > MAX_PAGE_FRACTION * location.nbytes:
        return False
    first_page, entry_count = int(pages[0]), int(pages[-1] - pages[0]) + 1
    table_offset = location.offset + location.nbytes + first_page * _ENTRY.itemsize
    try:
        table = os.pread(descriptor, entry_count * _ENTRY.itemsize, table_offset)
        page_hashes = _hash_file_pages(descriptor, location, pages)
    except OSError:
        return False
    return (
        len(table) == entry_count * _ENTRY.itemsize
        and len(page_hashes) == len(pages)
        and np.array_equal(
            np.frombuffer(table, _ENTRY)[pages - first_page], _make_entries(page_hashes, pages, checksum)
        )
    )


def _hash_file_pages(descriptor: int, location: Location, pages: NDArray[np.intp]) -> list[int]:
    """Read each run of consecutive pages with one call."""
    is_run_start = (np.diff(pages, prepend=-2) > 1) | (pages % _PAGES_PER_READ == 0)
    (run_indices,) = np.nonzero(is_run_start)
    starts = pages[run_indices] * CHECKED_PAGE_BYTES
    sizes = np.minimum(np.diff(run_indices, append=len(pages)) * CHECKED_PAGE_BYTES, location.nbytes - starts)
    buffer, page_hashes = memoryview(bytearray(int(sizes.max()))), []
    for offset, size in zip((starts + location.offset).tolist(), sizes.tolist(), strict=True):
        page_hashes += hash_pages(buffer[: os.preadv(descriptor, [buffer[:size]], offset)])
    return page_hashes

"""Gives a function tiles that it may write. See journal/decisions/private-tiles.md."""

import mmap
import resource
from collections.abc import Callable
from typing import Any
from weakref import WeakValueDictionary

import numpy as np
from numpy.typing import NDArray

MAX_EXPANDED_TILE_BYTES = 16 << 20
"""A larger tile whose elements share memory, as in a broadcast or a sliding window, is not copied."""
MIN_MAPPED_TILE_BYTES = 8 << 20
"""The copy of a smaller tile stays in the processor's cache."""
BACKOFF_TILE_COUNT = 32
"""After a call has written to a mapped tile, the same code gets this many ordinary copies."""

tile_copies: WeakValueDictionary[int, NDArray[Any]] = WeakValueDictionary()
"""The copies that functions have received and that are still alive, by id."""


class CopyOnWrite:
    """Maps a large tile of a block a second time, so that only the pages that a function writes are copied.

    Writing every page then takes five times as long as a copy. Page faults reveal such a function.
    """

    def __init__(self) -> None:
        self.map_private: Callable[[int, int], memoryview | None] = lambda address, nbytes: None
        """An executor assigns LocationMapper.map_private."""
        self.backoff_counts: dict[int, int] = {}
        """By code digest."""

    def map_tile(self, tile: NDArray[Any]) -> NDArray[Any] | None:
        """Return a writable array with the values and strides of a contiguous tile, if it is in an arena."""
        try:
            memory = self.map_private(tile.__array_interface__["data"][0], tile.nbytes)
        except OSError:  # Under RLIMIT_AS, a copy may still fit in the free part of the heap.
            return None
        return None if memory is None else np.ndarray(tile.shape, tile.dtype, memory, 0, tile.strides)


copy_on_write = CopyOnWrite()


def _count_page_faults() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_minflt


class TileCopier:
    """Passes private copies of the tiles to a kernel. Compiled code can write to a read-only array.

    A tile that is writable must be private already.
    """

    def __init__(self, kernel: Any, first_index: int, code_digest: int) -> None:
        self._kernel, self._first_index, self._code_digest = kernel, first_index, code_digest
        self._mapped_bytes = 0
        """Of the smallest mapped tile of the current call, or 0."""
        self.has_copied_all = True
        """Of the last call. If not, the call may be repeated, so it leaves its arguments unchanged."""

    def __call__(self, *arguments: Any) -> Any:
        tiles = arguments[self._first_index :]
        self.has_copied_all = all(map(_can_copy, tiles))
        self._mapped_bytes = 0
        copies = list(map(self._copy_tile, tiles))
        for copy in copies:
            owner = copy.base if copy.flags.writeable and type(copy.base) is np.ndarray else copy
            tile_copies[id(owner)] = owner
        fault_count = _count_page_faults() if self._mapped_bytes else 0
        result = self._kernel(*arguments[: self._first_index], *copies)
        if (
            self._mapped_bytes
            and 2 * (_count_page_faults() - fault_count) * mmap.PAGESIZE > self._mapped_bytes
        ):
            copy_on_write.backoff_counts[self._code_digest] = BACKOFF_TILE_COUNT
        return result

    def _copy_tile(self, tile: NDArray[Any]) -> NDArray[Any]:
        if tile.flags.writeable and tile.flags.forc and self.has_copied_all:
            return tile
        if tile.nbytes >= MIN_MAPPED_TILE_BYTES and tile.flags.forc and not tile.dtype.hasobject:
            if copy_on_write.backoff_counts.get(self._code_digest):
                copy_on_write.backoff_counts[self._code_digest] -= 1
            elif (mapped := copy_on_write.map_tile(tile)) is not None:
                self._mapped_bytes = min(self._mapped_bytes or tile.nbytes, tile.nbytes)
                return mapped
        return tile.copy("A") if _can_copy(tile) else tile


def _can_copy(tile: NDArray[Any]) -> bool:
    return tile.flags.forc or tile.nbytes <= MAX_EXPANDED_TILE_BYTES
